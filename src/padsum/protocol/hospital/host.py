"""What a hospital's state machine asks of its site, for all jobs. Every call runs on the protocol's thread."""

from collections.abc import Iterable, Mapping
from typing import Any, Protocol

from padsum.protocol.costs import SiteCosts
from padsum.protocol.hospital.updates import Updates
from padsum.protocol.messages import Abstention, BudgetReport, JobOffer
from padsum.protocol.model import Model


class JobHost(Protocol):
    def load_model(self, data: Any, /) -> Model: ...

    def create_updates(self, job_id: str) -> Updates: ...

    def get_abstention(self, job: Model | JobOffer | None) -> Abstention | None:
        """Return the administrator's decision on `job`, or with None the one on all jobs."""

    def find_refusal(self, job: Model | JobOffer) -> str:
        """Return why the site's limits or resources exclude it from `job`, or an empty string.

        Only the signed statement counts, so a model and its offer have the same result.
        """

    def get_approved_revision(self, job: Model | JobOffer) -> int | None:
        """Return that of `job` if the site takes the models of no other one without a new approval, or else None."""

    def get_import_id(self, job: Model | JobOffer) -> str:
        """Return the random revision of the data set that `job` reads here, or an empty string."""

    def get_stored_digest(self, job_id: str) -> bytes | None:
        """Return that of the site's model of an ended job, no bytes if it has none, or None if it takes none."""

    def synchronize_costs(self, job_costs: Mapping[str, SiteCosts], offered_ids: Iterable[str] = ()) -> None:
        """Take the record of all of the log's jobs, which includes the uploads of this hospital's other processes.

        At the start of a session, `offered_ids` are the jobs that have this hospital in their cohort.
        """

    def encode_restrictions(self) -> bytes:
        """Return the administrator's refusals for the log's copy, or no bytes if there are none."""

    def adopt_restrictions(self, content: bytes) -> None:
        """Take an earlier result of `encode_restrictions`, which an old disk may have lost."""

    def find_holder_problem(self) -> str:
        """Return why the site can send no response now, or an empty string."""

    def has_slow_disk(self) -> bool:
        """Return whether the site's fsync may be too slow for a timely response."""

    def build_budget_report(self) -> BudgetReport: ...
