"""What a hospital knows of itself: the daemon's part, and the part that its files hold."""

from typing import Literal

import msgspec
from msgspec.structs import replace

from padsum.config.nodes import HospitalConfig
from padsum.config.site import (
    Consent,
    SiteSettings,
    get_dataset_directories,
    read_consent,
    read_site_settings,
)
from padsum.errors import ConfigError
from padsum.hospital.consent import describe_unreadable_decisions, find_abstention
from padsum.hospital.ledger_copies import open_ledger
from padsum.hospital.patient_budgets import DatasetBudget, PatientBudgets
from padsum.hospital.restrictions import restore_restrictions, restore_settings
from padsum.hospital.sent_log import read_totals
from padsum.learning.job import JobSpec
from padsum.learning.privacy.accounting import compute_epsilon
from padsum.protocol.key_messages import KeyProblem
from padsum.protocol.messages import Abstention, JobStanding
from padsum.storage import decode_with_checksum

STATUS_FILE_NAME = "status.json"
# In `DaemonStatus.job_activities`.
FAILURE_PREFIX = "cannot contribute: "
WORKER_WAIT_TEXT = "waiting for a training worker"

DaemonState = Literal["running", "stopped", "not responding"]
JobState = Literal["running", "queued", "paused or stopped", "finished"]


class CoordinatorConnection(msgspec.Struct, frozen=True):
    coordinator_id: int
    is_connected: bool
    proxy_address: str | None
    problem: str


class LinkStatus(msgspec.Struct, frozen=True):
    peer_id: int
    stock_bytes: int
    rate_bytes_per_s: float


class SiteJob(msgspec.Struct, frozen=True):
    """`signer_name` is None unless an operator's signature of these settings is valid.

    In a status, `round_count` is that of the model on the site's disk.
    """

    job_id: str
    revision: int
    settings: JobSpec
    signer_name: str | None
    approval_code: str
    state: JobState
    round_count: int
    is_paused: bool = False
    # Whether the signature of these settings was valid at this site, before a revocation or an expiry.
    has_former_signature: bool = False
    # Set while the job asks for the site's contribution to the feature statistic with this key.
    statistic_key: str = ""
    number: int | None = None
    cohort_size: int = 0  # The members of `settings.hospital_ids` that are in the roster.
    # Only a SiteStatus has these. `epsilon` includes the next uploads, and needs a job with privacy.
    abstention: Abstention | None = None
    epsilon: float | None = None
    # These need an import with stable patient IDs.
    patient_count: int | None = None
    left_out_count: int | None = None

    @property
    def name(self) -> str:
        return self.settings.name

    @property
    def status(self) -> Literal["running", "queued", "paused", "stopped", "finished"]:
        if self.state == "paused or stopped":
            return "paused" if self.is_paused else "stopped"
        return self.state

    @property
    def is_unfinished(self) -> bool:
        return self.status not in ("stopped", "finished")

    @property
    def keeps_models(self) -> bool:
        return self.signer_name is not None or self.has_former_signature


class _Versioned(msgspec.Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1


class DaemonStatus(_Versioned, frozen=True):
    """The daemon serves this on loopback, and leaves it in STATUS_FILE_NAME. `wall_time` is 0 if it has never run.

    `jobs` are those that the leader offers to this site, by number. `job` is the last unfinished one, or else the last.
    """

    wall_time: float = 0.0
    metrics_port: int | None = None
    leader_id: int | None = None
    # The aggregator that relays the session, which may be the leader's own.
    aggregator_name: str | None = None
    coordinators: tuple[CoordinatorConnection, ...] = ()
    links: tuple[LinkStatus, ...] = ()
    key_problems: tuple[KeyProblem, ...] = ()
    problems: tuple[str, ...] = ()
    job: SiteJob | None = None
    sent_bytes: int = 0
    has_unreadable_decisions: bool = False
    jobs: tuple[SiteJob, ...] = ()
    # By job ID: what the site does for a running job, or why it cannot contribute.
    job_activities: dict[str, str] = {}
    # By job ID, for the running jobs, as the leader reports them.
    job_standings: dict[str, JobStanding] = {}


class SiteStatus(DaemonStatus, frozen=True, kw_only=True):
    """The epsilons include the ledger's reservation for the next uploads. `abstention` and `job_epsilon` are `job`'s.

    `lifetime_epsilon` is the highest of any patient. It covers the jobs with privacy, so it is a guarantee only while
    `unprotected_job_count` is 0.
    """

    name: str
    federation_name: str
    daemon_state: DaemonState
    abstention: Abstention | None
    requires_approval: bool
    update_count: int
    saved_count: int
    saved_round_id: int
    update_bytes: int
    job_epsilon: float | None
    lifetime_epsilon: float
    lifetime_epsilon_limit: float | None
    unprotected_job_count: int = 0
    # These count at their whole budgets, until `padsum site confirm-ledger`.
    uncertain_job_ids: tuple[str, ...] = ()
    # With the whole budget of each admitted job that has not ended.
    reserved_epsilon: float = 0.0
    datasets: tuple[str, ...] = ()
    trainers: tuple[str, ...] = ()
    min_cohort_size: int = 0
    dataset_budgets: tuple[DatasetBudget, ...] = ()


def read_stored_status(config: HospitalConfig) -> DaemonStatus:
    """A damaged file counts as none: the daemon derives all of it again."""
    path = config.data_directory / STATUS_FILE_NAME
    try:
        status = decode_with_checksum(path.read_bytes(), DaemonStatus, msgspec.json)
    except FileNotFoundError:
        return DaemonStatus()
    except msgspec.DecodeError as error:
        return DaemonStatus(problems=(f"{path} is damaged: {error}",))
    # Releases up to 0.4.0 stored only `job`.
    return status if status.jobs or status.job is None else replace(status, jobs=(status.job,))


def get_status_path(config: HospitalConfig) -> str:
    """Return the URL path of the daemon's status. Another hospital that has taken over the port does not serve it."""
    return f"/status/{config.federation_key.hex()}/{config.hospital_id}"


def build_site_status(config: HospitalConfig, daemon: DaemonStatus, daemon_state: DaemonState) -> SiteStatus:
    try:
        consent = restore_restrictions(config, stored := read_consent(config.bundle_directory))
        settings = restore_settings(config, read_site_settings(config.bundle_directory), stored, consent)
    except (ConfigError, OSError) as error:
        consent, settings = Consent("paused"), SiteSettings()
        daemon = replace(
            daemon, problems=tuple(dict.fromkeys((describe_unreadable_decisions(error), *daemon.problems)))
        )
    if daemon_state == "running" and daemon.has_unreadable_decisions:
        consent = Consent("paused")
    totals = read_totals(config.data_directory)
    # A running daemon has taken over the data set's copies.
    ledger = open_ledger(config, includes_dataset=daemon_state != "running")
    budgets, directories = PatientBudgets(ledger, config.learning), get_dataset_directories(config, settings)
    spent_cost, committed_cost = budgets.compute_highest_costs(directories.values())

    def complete_job(job: SiteJob) -> SiteJob:
        privacy, cost = job.settings.privacy, ledger.get_account(job.job_id).spent_cost
        patient_count, left_out_count = budgets.count_job_patients(job.job_id)
        return replace(
            job,
            abstention=find_abstention(consent, settings.require_approval, job.job_id, job.approval_code),
            epsilon=compute_epsilon(cost, privacy.delta) if privacy.enabled else None,
            patient_count=patient_count,
            left_out_count=left_out_count,
        )

    job, privacy = daemon.job and complete_job(daemon.job), config.learning.privacy
    fields = msgspec.structs.asdict(replace(daemon, job=job, jobs=tuple(map(complete_job, daemon.jobs))))
    fields["sent_bytes"] = max(daemon.sent_bytes, totals.sent_bytes)
    if daemon_state != "running":
        fields |= {
            "leader_id": None,
            "coordinators": (),
            "links": (),
            "metrics_port": None,
            "job_activities": {},
            "job_standings": {},
        }
    if consent.has_unaccepted_limits:
        fields["problems"] += ("node.toml protects less than the defaults; see `padsum limits`",)
    return SiteStatus(
        **fields,
        name=config.name,
        federation_name=config.roster.federation_name,
        daemon_state=daemon_state,
        abstention=find_abstention(consent, False, None, "") or (job.abstention if job else None),
        requires_approval=settings.require_approval or consent.has_unaccepted_limits,
        update_count=totals.update_count,
        saved_count=totals.saved_count,
        saved_round_id=totals.saved_round_id,
        update_bytes=totals.update_bytes,
        job_epsilon=job.epsilon if job else None,
        lifetime_epsilon=compute_epsilon(spent_cost, privacy.delta),
        lifetime_epsilon_limit=config.learning.lifetime_epsilon if privacy.enabled else None,
        unprotected_job_count=len(ledger.list_unprotected_jobs()),
        uncertain_job_ids=tuple(key for key, account in ledger.accounts.items() if account.state == "uncertain"),
        reserved_epsilon=compute_epsilon(committed_cost, privacy.delta),
        datasets=tuple(directories),
        trainers=settings.get_trainers(config.learning.trainer),
        min_cohort_size=settings.min_cohort_size,
        dataset_budgets=budgets.list_dataset_budgets(directories),
    )
