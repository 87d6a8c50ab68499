"""One leader's open rounds at an aggregator: it verifies and adds their uploads, and returns partial sums."""

import contextlib
from collections.abc import Callable
from typing import NamedTuple

from padsum.datapath.messages import GetPartialSum
from padsum.errors import PadsumError
from padsum.masking.coder import RoundCoder
from padsum.masking.layout import build_scheme
from padsum.masking.scheme import Scheme
from padsum.protocol.calculations import Calculate, CalculationQueue
from padsum.protocol.manifests import verify_manifest
from padsum.protocol.messages import HospitalMessage
from padsum.protocol.plan import RoundPlan
from padsum.protocol.round_messages import Upload
from padsum.protocol.uploads import RoundUploads


class _Round(NamedTuple):
    """Only `calculations` use `uploads`."""

    plan: RoundPlan
    scheme: Scheme
    uploads: RoundUploads
    calculations: CalculationQueue


class AggregatorRounds:
    """The `finish` functions are called at once for a small round, and otherwise after `start_calculation`."""

    def __init__(self, start_calculation: Callable[[Calculate], None]) -> None:
        self._start_calculation = start_calculation
        self._rounds: dict[int, _Round] = {}

    def __contains__(self, round_id: int) -> bool:
        return round_id in self._rounds

    def start_round(self, plan: RoundPlan) -> None:
        if plan.round_id not in self._rounds:
            scheme = build_scheme(plan.layout, plan.task, plan.policy)
            uploads = RoundUploads(RoundCoder(scheme, plan.checksum_context))
            calculations = CalculationQueue(plan.task.length, self._start_calculation)
            self._rounds[plan.round_id] = _Round(plan, scheme, uploads, calculations)

    def end_round(self, round_id: int) -> None:
        self._rounds.pop(round_id, None)

    def find_job_id(self, message: HospitalMessage | GetPartialSum) -> str | None:
        """Return the job that the message names, directly or by one of these rounds."""
        round_ = self._rounds.get(getattr(message, "round_id", 0))
        return getattr(message, "job_id", None) if round_ is None else round_.plan.job_id

    def add_upload(self, hospital_id: int, upload: Upload, finish: Callable[[bool], None]) -> None:
        """`finish` gets whether the upload is valid. Its round must have started."""
        plan, scheme, uploads, calculations = self._rounds[upload.round_id]

        def add_payload() -> bool:
            if upload.manifest.sender_id == hospital_id:
                with contextlib.suppress(PadsumError):
                    verify_manifest(upload.manifest, plan, scheme)
                    return uploads.add_upload(upload)
            return False

        calculations.submit(add_payload, finish)

    def compute_partial_sum(
        self, round_id: int, sender_ids: tuple[int, ...], finish: Callable[[bytes | None], None]
    ) -> None:
        """`finish` gets None if one of the uploads is missing."""
        if (round_ := self._rounds.get(round_id)) is None:
            finish(None)
            return
        uploads = round_.uploads
        round_.calculations.submit(
            lambda: uploads.get_partial_sum(sender_ids) if uploads.sender_ids >= set(sender_ids) else None, finish
        )
