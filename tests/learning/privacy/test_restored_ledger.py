"""A ledger that has missed uploads, and coordinators that have missed a revision or lie about the past."""

from contextlib import suppress
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest
from cryptography import x509
from msgspec.structs import replace

from padsum.coordinator.requests import NoJobError
from padsum.errors import ConfigError, PadsumError
from padsum.learning.admission import JobRefusedError
from padsum.learning.job import PrivacySettings, create_vector_job
from padsum.learning.model import create_model, sign_update
from padsum.learning.privacy.accounting import compute_epsilon
from padsum.learning.privacy.budget import LEDGER_NAME
from padsum.learning.privacy.ledger import PrivacyLedger
from padsum.masking.policy import create_policy
from padsum.operations.jobs import start_job, update_job
from padsum.protocol.hospital.updates import Updates
from padsum.protocol.model import RoundSummary
from padsum.protocol.operators import compute_key_digest
from padsum.protocol.roster import Roster
from tests.support.learning import ConstantTrainer, advance_model, build_contributor, upload_update
from tests.support.operators import AUTHORITY, create_operator_signer

JOB = create_vector_job(10, rounds=100)


class HospitalProcess:
    """One process of hospital 0, with the calls that the hospital's state machine makes."""

    def __init__(self, model, closed_round_count=0):
        self._contributor = build_contributor(trainer=ConstantTrainer(1))
        self._updates = Updates(self._contributor, max_staleness_s=600)
        self.receive_model(model, closed_round_count=closed_round_count)

    def receive_model(self, model, included_round_id=0, active_round_ids=(), closed_round_count=0):
        self._model = model
        self._updates.record_outcome(active_round_ids, included_round_id)
        self._updates.handle_model(model, True, closed_round_count or model.progress.closed_round_count)

    def upload_update(self, round_id):
        self._updates.trains_ahead = True
        assert self._updates.start_computation(self._model, 0, 0.0)
        self._updates.handle_contribution(self._contributor.compute(self._model), 0.0)
        self._updates.release_contribution(10.0)
        self._updates.take_update(
            self._model, SimpleNamespace(round_id=round_id, encoding=b"", policy=create_policy(40))
        )

    def count_charged_rounds(self, model):
        return round(
            self._contributor.ledger.get_job_cost("train", model.progress.job_id) / model.progress.max_round_cost
        )


def save_round(model, round_id, participant_ids=(0, 1)):
    summary = RoundSummary(round_id, 14, model.progress.closed_round_count + 1, b"", participant_ids)
    return model.apply_aggregate(np.zeros(model.task.length, np.int32), summary)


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


def test_lost_rounds_that_ledgers_report_are_restored_for_every_hospital():
    progress = save_round(create_model(JOB), 1).progress
    cost = progress.max_round_cost
    progress = progress.raise_costs({0: {"train": 30 * cost}, 2: {}})
    assert progress.get_spent_cost("train") == 30 * cost
    restored_costs = [progress.participation["train"].get_hospital_cost([key]) for key in range(3)]
    assert restored_costs == pytest.approx([30 * cost, 30 * cost, 29 * cost])


async def test_next_job_signs_the_cost_of_a_job_that_only_ledgers_know():
    first = create_model(JOB)
    lost, contributor = create_model(JOB, previous=first.progress), build_contributor(trainer=ConstantTrainer(1))
    upload_update(contributor, lost)
    contributor.check_job(first)
    summary = contributor.summarize_ledger(first)
    invented = replace(summary, unlogged_costs={"abc": {"train": 9.0}})
    client = mock.AsyncMock(config=mock.Mock(**{"load_signer.return_value": None}))
    client.get_progress.side_effect, client.get_remaining_costs.return_value = NoJobError, {}
    client.list_jobs.return_value, client.get_ledger_summaries.return_value = [], [summary, summary, invented]
    restarted = build_contributor(trainer=ConstantTrainer(1))
    restarted.check_job(await start_job(client, JOB, None, print), 0)
    assert restarted.ledger.get_lifetime_cost() == contributor.ledger.get_lifetime_cost() > 0


def test_lost_ledger_is_restored_from_a_job_whose_signer_is_revoked():
    model, contributor = save_round(create_model(JOB, signer=create_operator_signer()), 1), build_contributor()
    key_digest = compute_key_digest(x509.load_der_x509_certificate(model.progress.signed_job.signature.certificate))
    contributor.set_trust(AUTHORITY.certificate, replace(Roster("test", 1, (), (), 0), revoked_keys=(key_digest,)))
    with pytest.raises(JobRefusedError, match="revoked"):
        contributor.check_job(model, 1)
    assert contributor.ledger.get_lifetime_cost() == model.progress.spent_costs["train"]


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


@pytest.mark.xfail(reason="the next job signs at most the surviving budget", strict=True, raises=AssertionError)
def test_next_job_signs_what_was_spent_under_a_lost_higher_epsilon():
    progress = save_round(create_model(replace(JOB, privacy=PrivacySettings(epsilon=3))), 1).progress
    previous = progress.raise_costs({0: {"train": 2 * progress.budget}})
    statement = create_model(JOB, previous=previous).progress.signed_job.decode_statement()
    assert statement.earlier_costs[progress.job_id]["train"] == pytest.approx(2 * progress.budget)


@pytest.mark.xfail(reason="only a job's start signs the costs of lost jobs", strict=True, raises=AssertionError)
async def test_job_update_signs_the_cost_of_a_job_that_only_ledgers_know():
    first, contributor = create_model(JOB), build_contributor(trainer=ConstantTrainer(1))
    upload_update(contributor, lost := create_model(JOB, previous=first.progress))
    contributor.check_job(first)
    client = mock.AsyncMock(config=mock.Mock(**{"load_signer.return_value": None}))
    client.get_progress.return_value, client.get_remaining_costs.return_value = first.progress, {}
    client.get_ledger_summaries.return_value = [contributor.summarize_ledger(first)] * 2
    await update_job(client, None, ["rounds=200"], print, print)
    (signed_job,) = client.update_job.call_args.args
    assert lost.progress.job_id in signed_job.decode_statement().earlier_costs


@pytest.mark.xfail(reason="a summary omits every job that the log names", strict=True, raises=AssertionError)
def test_ledger_reports_an_earlier_job_that_was_signed_with_too_low_a_cost():
    recovered, contributor = save_round(create_model(JOB), 1), build_contributor(trainer=ConstantTrainer(1))
    model = recovered
    for round_id in range(2, 10):
        upload_update(contributor, model)
        model = save_round(model, round_id)
    contributor.check_job(successor := create_model(JOB, previous=recovered.progress))
    assert recovered.progress.job_id in contributor.summarize_ledger(successor).unlogged_costs
