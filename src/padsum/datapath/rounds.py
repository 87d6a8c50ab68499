"""One leader's open rounds at an aggregator: it verifies and adds their uploads, and returns partial sums."""

import contextlib
from collections.abc import Callable
from typing import TypeVar

from padsum.datapath.messages import GetPartialSum
from padsum.errors import PadsumError
from padsum.masking.coder import RoundCoder
from padsum.masking.layout import build_scheme
from padsum.protocol.calculations import Calculate, CalculationQueue
from padsum.protocol.job_errors import JobBoundary, report_job_error
from padsum.protocol.manifests import verify_manifest
from padsum.protocol.messages import HospitalMessage
from padsum.protocol.plan import RoundPlan
from padsum.protocol.round_messages import Upload
from padsum.protocol.uploads import RoundUploads

Result = TypeVar("Result")


class _Round:
    """After an exception in a calculation, such as a lack of memory, the round's uploads are left to the leader."""

    def __init__(self, plan: RoundPlan, start_calculation: Callable[[Calculate], None]) -> None:
        self.plan = plan
        self.scheme = build_scheme(plan.layout, plan.task, plan.policy)
        self._calculations = CalculationQueue(plan.task.length, start_calculation)
        # Only calculations use these.
        self._uploads: RoundUploads | None = None
        self._has_failed = False

    def calculate(
        self, compute: Callable[[RoundUploads], Result], fallback: Result, finish: Callable[[Result], None]
    ) -> None:
        def compute_result() -> Result:
            with JobBoundary(self._handle_failure):
                if not self._has_failed:
                    self._uploads = self._uploads or RoundUploads(RoundCoder(self.scheme, self.plan.checksum_context))
                    return compute(self._uploads)
            return fallback

        self._calculations.submit(compute_result, finish)

    def _handle_failure(self, error: Exception) -> None:
        self._uploads, self._has_failed = None, True
        report_job_error(error, self.plan.job_id)


class AggregatorRounds:
    """The `finish` functions are called at once for a small round, and otherwise after `start_calculation`."""

    def __init__(self, start_calculation: Callable[[Calculate], None]) -> None:
        self._start_calculation = start_calculation
        self._rounds: dict[int, _Round] = {}

    def __contains__(self, round_id: int) -> bool:
        return round_id in self._rounds

    def start_round(self, plan: RoundPlan) -> None:
        if plan.round_id not in self._rounds:
            self._rounds[plan.round_id] = _Round(plan, self._start_calculation)

    def end_round(self, round_id: int) -> None:
        self._rounds.pop(round_id, None)

    def find_job_id(self, message: HospitalMessage | GetPartialSum) -> str | None:
        """Return the job that the message names, directly or by one of these rounds."""
        round_ = self._rounds.get(getattr(message, "round_id", 0))
        return getattr(message, "job_id", None) if round_ is None else round_.plan.job_id

    def add_upload(self, hospital_id: int, upload: Upload, finish: Callable[[bool], None]) -> None:
        """`finish` gets whether the upload is valid. Its round must have started."""
        round_ = self._rounds[upload.round_id]

        def add_payload(uploads: RoundUploads) -> bool:
            if upload.manifest.sender_id == hospital_id:
                with contextlib.suppress(PadsumError):
                    verify_manifest(upload.manifest, round_.plan, round_.scheme)
                    return uploads.add_upload(upload)
            return False

        round_.calculate(add_payload, False, finish)

    def compute_partial_sum(
        self, round_id: int, sender_ids: tuple[int, ...], finish: Callable[[bytes | None], None]
    ) -> None:
        """`finish` gets None if one of the uploads is missing."""
        if (round_ := self._rounds.get(round_id)) is None:
            finish(None)
            return

        def get_sum(uploads: RoundUploads) -> bytes | None:
            return uploads.get_partial_sum(sender_ids) if uploads.sender_ids >= set(sender_ids) else None

        round_.calculate(get_sum, None, finish)
