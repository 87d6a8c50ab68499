"""A ledger that has missed uploads, and coordinators that have missed a revision or lie about the past."""

from contextlib import suppress
from types import SimpleNamespace

import numpy as np
import pytest
from cryptography import x509
from msgspec.structs import replace

from padsum.errors import ConfigError, PadsumError
from padsum.learning.admission import JobRefusedError
from padsum.learning.job import PrivacySettings, create_vector_job
from padsum.learning.model import create_model, sign_update
from padsum.learning.privacy.accounting import compute_epsilon
from padsum.learning.privacy.budget import LEDGER_NAME
from padsum.learning.privacy.ledger import PrivacyLedger
from padsum.masking.policy import create_policy
from padsum.protocol.hospital.updates import Updates
from padsum.protocol.model import RoundSummary
from padsum.protocol.operators import compute_key_digest
from padsum.protocol.roster import Roster
from tests.support.learning import ConstantTrainer, advance_model, build_contributor, save_round, upload_update
from tests.support.operators import AUTHORITY, create_operator_signer

JOB = create_vector_job(10, rounds=100)


class HospitalProcess:
    """One process of hospital 0, with the calls that the hospital's state machine makes."""

    def __init__(self, model, closed_round_count=0):
        self._contributor = build_contributor(trainer=ConstantTrainer(1))
        self._updates = Updates(self._contributor, max_staleness_s=600)
        self.receive_model(model, closed_round_count=closed_round_count)

    def receive_model(self, model, included_round_id=0, active_round_ids=(), closed_round_count=0, listed_round_id=0):
        self._model = model
        self._updates.record_outcome(active_round_ids, included_round_id)
        self._updates.record_listed_round(listed_round_id)
        self._updates.handle_model(model, True, closed_round_count or model.progress.closed_round_count)

    def upload_update(self, round_id):
        self._updates.is_pipelined = True
        assert self._updates.start_computation(self._model, 0, 0.0)
        self._updates.handle_contribution(self._contributor.compute(self._model), 0.0)
        self._updates.release_contribution(10.0)
        plan = SimpleNamespace(round_id=round_id, encoding=b"", policy=create_policy(40), plan_hash=b"%d" % round_id)
        self._updates.take_update(self._model, plan)

    def count_charged_rounds(self, model):
        return round(
            self._contributor.ledger.get_job_cost("train", model.progress.job_id) / model.progress.max_round_cost
        )


def run_own_rounds(process, model, round_ids):
    for round_id in round_ids:
        process.upload_update(round_id)
        process.receive_model(model := save_round(model, round_id), round_id)
    return model


@pytest.mark.parametrize("has_next_job", [False, True])
def test_process_is_charged_for_the_rounds_of_a_standby_copy(has_next_job):
    process = HospitalProcess(model := create_model(JOB))
    model = run_own_rounds(process, model, range(1, 7))
    for round_id in range(7, 20):
        model = save_round(model, round_id)
    process.receive_model(create_model(JOB, previous=model.progress) if has_next_job else model, included_round_id=19)
    assert process.count_charged_rounds(model) == 19


@pytest.mark.parametrize("is_saved", [False, True])
def test_empty_disk_is_charged_for_the_round_that_was_open_at_the_restart(is_saved):
    process = HospitalProcess(model := save_round(create_model(JOB), 1))
    model = save_round(model, 2) if is_saved else save_round(model, 3, (1, 2))
    process.receive_model(model, included_round_id=2 if is_saved else 1)
    assert process.count_charged_rounds(model) == 2


def test_own_overlapping_upload_does_not_hide_that_of_the_earlier_process():
    process = HospitalProcess(model := save_round(create_model(JOB), 1))
    process.upload_update(3)
    process.receive_model(model := save_round(model, 2), included_round_id=2, active_round_ids=(3,))
    assert process.count_charged_rounds(model) == 3


def test_only_process_is_not_charged_for_skipped_round_ids():
    process = HospitalProcess(model := create_model(JOB))
    assert process.count_charged_rounds(run_own_rounds(process, model, [1, 2, 6, 7, 12])) == 5


@pytest.mark.parametrize("abandoned_count", [0, 1])
def test_site_that_no_round_lists_is_charged_for_abandoned_rounds_but_not_for_skipped_ids(abandoned_count):
    progress = create_model(JOB).progress.record_round(RoundSummary(1, 14, 1, b"", (1, 2), 7))
    progress = progress.record_round(RoundSummary(5 + abandoned_count, 14, 2, b"", (2, 3), 7 + abandoned_count))
    counts = [progress.participation["train"].get_hospital_cost([key]) / progress.max_round_cost for key in range(4)]
    assert np.subtract(counts, abandoned_count) == pytest.approx([0, 4, 5, 4])


def test_lifetime_cost_adds_up_each_jobs_most_expensive_split():
    ledger = PrivacyLedger(None)
    for split, job_id, cost in [("train", "a", 2), ("test", "a", 1), ("train", "b", 1), ("test", "b", 3)]:
        ledger.raise_job_cost(split, job_id, cost)
    assert ledger.get_lifetime_cost() == 5


def test_no_flipped_bit_changes_a_cost(tmp_path):
    path = tmp_path / LEDGER_NAME
    PrivacyLedger(path).reserve_cost("train", "ab12", 0.04, 0.04)
    content = path.read_bytes()
    for index in range(8 * len(content)):
        damaged = bytearray(content)
        damaged[index // 8] ^= 1 << index % 8
        path.write_bytes(damaged)
        with suppress(PadsumError):
            assert PrivacyLedger(path).get_job_cost("train", "ab12") == 0.04


def test_revision_never_goes_back_even_after_a_crash(tmp_path):
    model, contributor = advance_model(create_model(JOB)), build_contributor(tmp_path, ConstantTrainer(1))
    upload_update(contributor, model)
    upload_update(contributor, model.update_job(replace(JOB, privacy=PrivacySettings(epsilon=4))))
    for hospital in (contributor, build_contributor(tmp_path, ConstantTrainer(1))):
        for replayed in (model, model.update_job(JOB)):
            with pytest.raises(JobRefusedError, match="does not follow revision=1"):
                hospital.compute(replayed)
    upload_update(contributor, model.update_job(sign_update(model.progress, JOB, None, lost_count=1)))


@pytest.mark.parametrize("is_old", [False, True], ids=["lost", "old"])
def test_ledger_counts_a_job_whose_signer_is_revoked_until_it_is_signed_again(is_old):
    first_model, contributor = create_model(JOB, signer=create_operator_signer()), build_contributor()
    model = save_round(first_model, 1)
    if is_old:
        with suppress(JobRefusedError):
            contributor.check_job(first_model, 0)
    key_digest = compute_key_digest(x509.load_der_x509_certificate(model.progress.signed_job.signature.certificate))
    contributor.set_trust(AUTHORITY.certificate, replace(Roster("test", 1, (), (), 0), revoked_keys=(key_digest,)))
    with pytest.raises(JobRefusedError, match="revoked"):
        contributor.check_job(model, 1)
    assert contributor.ledger.get_lifetime_cost() == model.progress.spent_costs["train"]
    assert contributor.ledger.get_job_cost("train", model.progress.job_id) == 0


def test_restarts_do_not_raise_the_cost_of_lost_rounds_above_the_federations(tmp_path):
    model = save_round(create_model(JOB), 1)
    uploaded_cost = 0.0
    for closed_round_count in range(1, 31):
        contributor = build_contributor(tmp_path, ConstantTrainer(1))
        # The last process's round is still open.
        contributor.check_job(model, max(closed_round_count - 1, 1))
        before = contributor.ledger.get_lifetime_cost()
        upload_update(contributor, model, model.plan_encoding(10, contributor.get_weight(model)))
        uploaded_cost += contributor.ledger.get_lifetime_cost() - before
        contributor.close()
    assert uploaded_cost <= model.progress.get_spent_cost("train", 31) - model.progress.get_spent_cost("train")


@pytest.mark.parametrize("is_own", [False, True])
def test_process_is_charged_for_a_copy_that_uploaded_only_in_abandoned_rounds(is_own):
    process = HospitalProcess(model := create_model(JOB))
    model = run_own_rounds(process, model, range(1, 7))
    if is_own:
        process.upload_update(9)
    process.receive_model(model, included_round_id=6, closed_round_count=9, listed_round_id=9)
    assert process.count_charged_rounds(model) == (7 if is_own else 9)


def test_update_cannot_lower_epsilon_below_what_abandoned_rounds_have_spent():
    model = save_round(create_model(JOB), 1)
    job = replace(JOB, privacy=PrivacySettings(epsilon=compute_epsilon(1.5 * model.progress.max_round_cost, 1e-5)))
    assert model.update_job(job, closed_round_count=1).job == job
    with pytest.raises(ConfigError, match="already spent"):
        model.update_job(job, closed_round_count=2)


@pytest.mark.xfail(reason="a ledger cannot know of uploads that only lying coordinators have seen", strict=True)
@pytest.mark.parametrize("is_copy", [False, True], ids=["lost ledger", "second copy"])
def test_lying_coordinators_cannot_spend_a_budget_twice(tmp_path, is_copy):
    first_model, spent_cost = create_model(replace(JOB, rounds=10)), 0.0
    for name in ("first", "second" if is_copy else "first"):
        (tmp_path / name).mkdir(exist_ok=True)
        (tmp_path / name / LEDGER_NAME).unlink(missing_ok=True)
        contributor, model = build_contributor(tmp_path / name, ConstantTrainer(1)), first_model
        with suppress(JobRefusedError):
            while not model.is_finished:
                upload_update(contributor, model)
                model = advance_model(model)
        spent_cost += contributor.ledger.get_lifetime_cost()
    assert spent_cost <= first_model.progress.budget
