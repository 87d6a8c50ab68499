"""The costs in the models, logs and ledgers of earlier releases carry over."""

import contextlib
import hashlib
import json
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from padsum.coordinator import job_changes
from padsum.coordinator.log_summary import predict_outcomes
from padsum.coordinator.maintenance_requests import ModelLoss
from padsum.coordinator.requests import JobInfo, StoredModel
from padsum.learning.model import load_model
from padsum.learning.privacy.ledger import LEDGER_NAME, PrivacyLedger
from padsum.legacy.costs import upgrade_costs
from padsum.legacy.model.replay import FrozenModel
from padsum.legacy.model.signed_job import ParticipationCosts, SignedJob
from padsum.operations.recovery import RecoveryPlan
from padsum.protocol.costs import JobCosts, PrivacyCosts
from padsum.protocol.log import CostsMigrated, Entry, JobChanged, LogRecovered, LogState, ModelVersion, RoundAbandoned
from padsum.protocol.log_transitions import apply_body
from padsum.replication.errors import BlobUnavailableError, DiskReadError
from tests.released.test_replays import REPLAYS
from tests.support.latest_job import get_job_state

SPENT_COSTS = {"train": 2.0, "validation": 1.5}
PARTICIPATION = {split: ParticipationCosts(0.0, {0: cost}) for split, cost in SPENT_COSTS.items()}


def build_model(name="default", statement_fields=None, **fields):
    """Return a model of 0.4.0 whose rounds have listed hospital 0."""
    frozen = load_model(REPLAYS[f"{name}-5"]["model"]).frozen
    statement = replace(frozen.progress.signed_job.decode_statement(), **statement_fields or {})
    defaults = {"spent_costs": SPENT_COSTS, "participation": PARTICIPATION}
    defaults["signed_job"] = SignedJob(msgspec.msgpack.encode(statement), None)
    return load_model(FrozenModel(replace(frozen.progress, **defaults | fields), frozen.arrays).serialize())


def build_additive_model(**fields):
    """Up to 0.3.0, a Flower client trained at full weight on the patients of the statistics."""
    return build_model("flower", {"has_overlap_weight": msgspec.UNSET}, **fields)


def store_model(directory, model):
    (directory / "models").mkdir(exist_ok=True)
    content = model.serialize()
    (path := directory / f"models/1-0-{model.job_id}.model").write_bytes(hashlib.sha256(content).digest() + content)
    return path


def open_ledger(directory, hospital_id=0):
    return PrivacyLedger(directory / LEDGER_NAME, None, [hospital_id])


@pytest.mark.parametrize(
    ("own_cost", "hospital_id", "fields", "expected_cost"),
    [(None, 0, {}, 3.5), (0.5, 0, {}, 3.5), (2.5, 0, {}, 5.0), (None, 5, {}, 0), (None, 0, {"signed_job": None}, 0)],
    ids=["lost ledger", "old ledger", "later uploads", "unlisted site", "unsigned job"],
)
def test_site_adds_the_splits_of_a_stored_flower_job_once(tmp_path, own_cost, hospital_id, fields, expected_cost):
    store_model(tmp_path, model := build_additive_model(**fields))
    if own_cost:
        costs = {split: {model.job_id: own_cost} for split in SPENT_COSTS}
        (tmp_path / LEDGER_NAME).write_text(json.dumps({"format_version": 1, "costs": costs}))
    for _ in range(2):
        ledger = open_ledger(tmp_path, hospital_id)
        assert (ledger.get_lifetime_cost(), ledger.get_account(model.job_id).state) == (expected_cost, "closed")
        ledger.flush()
    assert model.spent_cost == 3.5


@pytest.mark.parametrize(
    ("name", "kind", "expected_count"),
    [("no-privacy", "update", 1), ("no-privacy", "share", 0), ("default", "update", 0)],
)
def test_site_counts_the_stored_jobs_without_privacy_that_have_its_updates(tmp_path, name, kind, expected_count):
    store_model(tmp_path, build_model("plugin")).write_bytes(b"damaged")
    path = store_model(tmp_path, model := build_model(name))
    (tmp_path / "sent.jsonl").write_text(f'[3,0.0,"upd\n[1,0.0,"{kind}",1,"{model.job_id}",0,0,1,"",[0,0,0,0,0,0]]\n')
    open_ledger(tmp_path).flush()
    path.unlink()
    assert len(open_ledger(tmp_path).list_unprotected_jobs()) == expected_count


def test_unreadable_model_stops_the_migration_of_the_ledger(tmp_path):
    (tmp_path / "models/1-0-ab.model").mkdir(parents=True)
    with pytest.raises(OSError):
        open_ledger(tmp_path)


def test_last_model_gives_each_sites_cost_in_every_job():
    statement_fields = {
        "earlier_costs": {"a1": {"train": 2.0}, "a2": {"test": 1.0}},
        "earlier_participation": {
            "a1": {"train": ParticipationCosts(0.25, {0: 1.0})},
            "b1": {"train": ParticipationCosts(0.0, {0: 0.0})},
        },
    }
    model = build_model("default", statement_fields, lost_costs={"a1": {"train": 2.5}, "c1": {"train": 0.125}})
    costs = msgspec.convert({"jobs": upgrade_costs(model.frozen.progress)}, PrivacyCosts)
    listed, unlisted = (costs.select_site_costs([hospital_id]) for hospital_id in (0, 1))
    common = {"a2": {"test": 1.0}, "b1": {}, "c1": {"train": 0.125}}
    assert {key: item.costs for key, item in listed.items()} == common | {
        "a1": {"train": 1.75},
        model.job_id: SPENT_COSTS,
    }
    assert {key: item.costs for key, item in unlisted.items()} == common | {"a1": {"train": 0.75}, model.job_id: {}}
    assert [key for key, item in listed.items() if item.listed_ids and not item.budget] == ["b1"]


async def end_job(models, stored_models, **state_fields):
    """Return the committed bodies. `stored_models` has each job's last model or its error, the latest job first."""
    state = LogState(jobs={"": mock.Mock(version=ModelVersion(9, 9, b"last"), is_finished=False, **state_fields)})
    leadership, archive = mock.AsyncMock(), mock.AsyncMock(**{"find_recoverable_model.return_value": None})
    archive.job_index.get_job = lambda _: mock.Mock(info=JobInfo(1, 0.0, version_digest=b"last"))
    archive.list_jobs.return_value = [
        JobInfo(number, 0.0, version_digest=getattr(item, "digest", b""))
        for number, item in enumerate(stored_models[::-1])
    ]
    archive.get_model.side_effect = [
        item if isinstance(item, Exception) else StoredModel(0, item.serialize()) for item in stored_models
    ]
    await job_changes.end_interrupted_jobs(leadership, state, models, archive)
    return [call.args[0] for call in leadership.commit.await_args_list]


async def test_upgrade_charges_and_abandons_a_closed_round_and_stops_the_job():
    model = build_model(spent_costs={}, participation={})
    models = mock.AsyncMock(**{"get_history.return_value.model": model})
    abandoned, stop, migration = await end_job(models, [model], active_round_ids=(7,), closed_round_count=1)
    assert migration.privacy_costs.get_job_cost(model.job_id) == model.frozen.progress.max_round_cost
    assert (abandoned, stop) == (RoundAbandoned(7, mock.ANY), JobChanged("stopped", model.digest, False, model.job_id))


async def test_recovery_after_the_upgrade_of_an_old_log_marks_its_job_as_lost():
    model, state = (log := OldLog("running")).model, log.state
    models = mock.AsyncMock(**{"get_history.return_value.model": model})
    for body in (*await end_job(models, [model], active_round_ids=(), closed_round_count=0), LogRecovered(9, True)):
        state = apply_body(state, Entry(state.index + 1, b"", 1, 0, 0.0, body))
    assert state.privacy_costs.jobs[model.job_id].state == "lost"


class OldLog:
    """A log of 0.4.0 with one job, whose entries have no job ID."""

    def __init__(self, status):
        self.model, self.state = build_model(), LogState()
        self.append_entry(JobChanged(status, self.model.digest, True))

    def append_entry(self, body):
        self.state = apply_body(self.state, Entry(self.state.index + 1, b"", 1, 0, 0.0, body))

    async def list_jobs(self):
        return [JobInfo(1, 0.0, status=get_job_state(self.state).status, version_digest=self.model.digest)]

    async def get_model(self, job_number):
        return StoredModel(0, self.model.serialize())

    async def start_leader(self, crashes_after_stop=False):
        async def commit_entry(body, blobs=()):
            self.append_entry(body)
            if crashes_after_stop and isinstance(body, JobChanged):
                raise ConnectionError

        models = mock.AsyncMock(**{"get_history.return_value.model": self.model})
        with pytest.raises(ConnectionError) if crashes_after_stop else contextlib.nullcontext():
            await job_changes.end_interrupted_jobs(mock.Mock(commit=commit_entry), self.state, models, self)


@pytest.mark.parametrize(
    ("status", "is_recovered", "expected_state"),
    [("running", False, "open"), ("running", True, "lost"), ("stopped", False, "closed"), ("stopped", True, "closed")],
)
async def test_crash_after_the_upgrades_stop_does_not_close_the_costs(status, is_recovered, expected_state):
    log = OldLog(status)
    if status == "running":
        await log.start_leader(crashes_after_stop=True)
    if is_recovered:
        log.append_entry(LogRecovered(9, True))
    await log.start_leader()
    assert log.state.privacy_costs.jobs[log.model.job_id].state == expected_state


@pytest.mark.parametrize("earlier_body", [None, LogRecovered(9, True), "migration"])
async def test_upgrade_names_a_stopped_job_so_that_hospitals_can_read_its_id(earlier_body):
    log = OldLog("stopped")
    if earlier_body == "migration":
        # Release 0.5.0 has committed only the costs.
        earlier_body = CostsMigrated(PrivacyCosts({log.model.job_id: JobCosts("closed")}))
    if earlier_body:
        log.append_entry(earlier_body)
    await log.start_leader()
    index = log.state.index
    await log.start_leader()
    assert {key: job.status for key, job in log.state.jobs.items()} == {log.model.job_id: "stopped"}
    assert (log.state.privacy_costs.jobs[log.model.job_id].state, log.state.index) == ("closed", index)


@pytest.mark.parametrize("status", ["running", "stopped"])
async def test_first_recovery_ends_a_job_that_only_the_upgrade_has_stopped(status):
    async def find_ended_job():
        (job,), archive = await log.list_jobs(), mock.AsyncMock(**{"find_recoverable_model.return_value": log.model})
        archive.job_index.get_job = lambda _: mock.Mock(info=job)
        summary = mock.Mock(outcomes=await predict_outcomes(archive, log.state, log.state), witnessed_job_ids=set())
        return next(iter(RecoveryPlan(summary, [summary]).ended_jobs), None)

    log = OldLog(status)
    await log.start_leader()
    assert (await find_ended_job() is not None) == (status == "running")
    log.append_entry(LogRecovered(9, True))
    assert await find_ended_job() is None


async def test_discarded_job_keeps_the_earlier_costs_and_waits_while_they_are_unreadable(monkeypatch):
    monkeypatch.setattr(job_changes, "MISSING_BLOB_DELAY_S", 0.0)
    models = mock.AsyncMock(accepted_loss=ModelLoss(discarded_digests=(b"last",)))
    models.get_history.side_effect = BlobUnavailableError
    fields = {"version_entry": Entry(9, b"", 1, 0, 0.0, LogRecovered(9, is_forced=True)), "active_round_ids": ()}
    with pytest.raises(DiskReadError):
        await end_job(models, [BlobUnavailableError(), DiskReadError()], **fields)

    migration, stop = await end_job(models, [BlobUnavailableError(), earlier := build_model()], **fields)
    assert isinstance(migration, CostsMigrated) and migration.privacy_costs.get_job_cost(earlier.job_id) == 2.0
    assert (stop.status, stop.model_digest) == ("stopped", b"")
