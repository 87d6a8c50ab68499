"""The payloads of an open round at the leader: which aggregator has each one, and the sum of the listed ones."""

import math
from collections.abc import Callable, Collection, Container
from functools import cached_property, partial

from padsum.masking.coder import MaskedSum
from padsum.masking.errors import FieldError, TagError
from padsum.masking.scheme import Scheme
from padsum.protocol.calculations import CalculationQueue
from padsum.protocol.errors import ProtocolError
from padsum.protocol.leader.effects import Commit, Effect, FetchPartialSums, QuarantineAggregator, Send
from padsum.protocol.leader.health import RoundObservations
from padsum.protocol.leader.listing import Listing
from padsum.protocol.manifests import verify_manifest
from padsum.protocol.messages import ROUTE_TIMEOUT_S, Resend
from padsum.protocol.plan import RoundPlan
from padsum.protocol.round_messages import Manifest, Upload
from padsum.protocol.uploads import RoundUploads

# How long the sender of a lost upload has to find another aggregator and begin to send it again.
RESEND_TIMEOUT_S = ROUTE_TIMEOUT_S

SenderIds = tuple[int, ...]


class Summation(Listing):
    """Each listed sender is requested from exactly one aggregator, however many have its upload.

    An upload whose aggregators have failed is requested from its sender again. If it does not arrive, the list is
    selected anew without it, which is safe because no list has been committed.
    """

    def __init__(
        self, plan: RoundPlan, scheme: Scheme, observations: RoundObservations, calculations: CalculationQueue
    ) -> None:
        super().__init__(plan, scheme, observations)
        self.deadline = math.inf
        self.is_released = False
        # The senders whose payloads wait in `calculations`.
        self.unverified_ids: set[int] = set()
        self._calculations = calculations
        # The senders that calculations have added to `_own_uploads`.
        self._own_ids: set[int] = set()
        self._is_merging = False
        # The commit, or the senders of the wrong partial sums.
        self._merge_result: Commit | list[SenderIds] | None = None
        self._sender_ids_by_aggregator: dict[int, set[int]] = {}
        # By the senders: the aggregator that is asked for their sum, and its answer.
        self._requests: dict[SenderIds, int] = {}
        self._partial_sums: dict[SenderIds, bytes] = {}
        self._lost_times: dict[int, float] = {}
        self._timeout_at = math.inf

    @cached_property
    def _own_uploads(self) -> RoundUploads:
        """Only calculations use it. It is created on demand, so that `release_payloads` needs no memory."""
        return RoundUploads(self._coder)

    def has_upload(self, hospital_id: int) -> bool:
        return hospital_id in self.manifests or hospital_id in self.unverified_ids

    def add_upload(
        self, hospital_id: int, upload: Upload, aggregator_id: int | None, handle_valid: Callable[[Manifest], None]
    ) -> None:
        """Add the first upload of a hospital. Unless it has wrong symbols, `handle_valid` is called, now or later.

        With `aggregator_id`, that aggregator has verified the payload and keeps it.
        """
        manifest = upload.manifest
        if manifest.sender_id != hospital_id:
            raise ProtocolError(f"hospital_id={hospital_id} sent the manifest of sender_id={manifest.sender_id}")
        verify_manifest(manifest, self._plan, self._scheme)
        self._store_payload(upload, aggregator_id, handle_valid)

    def add_copy(self, hospital_id: int, upload: Upload, aggregator_id: int | None) -> None:
        """Note a repetition of a hospital's upload. Anything else is ignored."""
        if not self.is_released and self.manifests.get(hospital_id) == upload.manifest:
            self._store_payload(upload, aggregator_id, self._handle_valid_copy)

    def add_partial_sum(
        self, aggregator_id: int, sender_ids: SenderIds, encoded_sum: bytes | None, now: float
    ) -> list[Effect]:
        if self._requests.get(sender_ids) != aggregator_id:
            return []
        if encoded_sum is None:
            return self.remove_aggregator(aggregator_id, now)
        self._partial_sums.setdefault(sender_ids, encoded_sum)
        return []

    def remove_aggregator(self, aggregator_id: int, now: float) -> list[Effect]:
        """The partial sums that it has delivered stay."""
        sender_ids = self._sender_ids_by_aggregator.pop(aggregator_id, set())
        self._requests = {
            key: item for key, item in self._requests.items() if item != aggregator_id or key in self._partial_sums
        }
        return self._request_uploads(sender_ids, now)

    def handle_reconnect(self, hospital_id: int) -> list[Effect]:
        return [Send([hospital_id], Resend(self._plan.round_id, True))] if hospital_id in self._lost_times else []

    def poll_sum(
        self,
        holder_ids: Collection[int],
        transferring_ids: Container[int],
        may_close: bool,
        expires_at: float,
        now: float,
    ) -> list[Effect]:
        """Call this from the selection of a list until `is_released`, when the last effect is the RoundClosed commit.

        Raise ProtocolError if the round is lost. Half of the time until `expires_at` is left for unmasking.
        """
        if self._is_merging:
            return self._poll_merge(now)
        self.deadline = self._timeout_at = min(self._timeout_at, (now + expires_at) / 2)
        effects = self._await_lost_uploads(holder_ids, transferring_ids, now)
        unassigned_ids = set(self.participant_ids).difference(self._own_ids, *self._requests)
        assignment = {}
        for aggregator_id, sender_ids in self._sender_ids_by_aggregator.items():
            if assigned_ids := tuple(sorted(unassigned_ids & sender_ids)):
                unassigned_ids -= sender_ids
                assignment[aggregator_id], self._requests[assigned_ids] = assigned_ids, aggregator_id
        if assignment:
            effects.append(FetchPartialSums(self._plan.round_id, assignment))
        if not unassigned_ids and len(self._partial_sums) == len(self._requests):
            self.deadline = math.inf
            effects += self._start_merge(now) if may_close else []
        elif now >= self._timeout_at:
            raise ProtocolError(f"{len(self._requests) - len(self._partial_sums)} partial sums did not arrive in time")
        return effects

    def release_payloads(self) -> None:
        """Free the uploads' memory once the round is closed or lost. Acknowledgements may still be added."""
        self.is_released, self.deadline = True, math.inf
        self.__dict__.pop("_own_uploads", None)
        self._sender_ids_by_aggregator, self._requests, self._partial_sums, self._lost_times = {}, {}, {}, {}

    def _store_payload(
        self, upload: Upload, aggregator_id: int | None, handle_valid: Callable[[Manifest], None]
    ) -> None:
        manifest, own_uploads = upload.manifest, self._own_uploads
        sender_id = manifest.sender_id

        def add_payload() -> bool | str:
            try:
                return own_uploads.add_upload(upload)
            except (FieldError, TagError) as error:
                return str(error)

        def finish(result: bool | str) -> None:
            self.unverified_ids.remove(sender_id)
            if isinstance(result, str):
                self._observations.record_fault(sender_id, "upload", self._plan.round_id, result)
            elif result:
                self._own_ids.add(sender_id)
                handle_valid(manifest)

        if aggregator_id is not None:
            self._sender_ids_by_aggregator.setdefault(aggregator_id, set()).add(sender_id)
            handle_valid(manifest)
        elif sender_id not in self.unverified_ids:
            self.unverified_ids.add(sender_id)
            self._calculations.submit(add_payload, finish)

    def _handle_valid_copy(self, manifest: Manifest) -> None:
        self._lost_times.pop(manifest.sender_id, None)

    def _request_uploads(self, sender_ids: set[int], now: float) -> list[Effect]:
        """Ask those of `sender_ids` whose uploads are nowhere to send them again."""
        sources = self._own_ids, *self._sender_ids_by_aggregator.values(), *self._partial_sums
        lost_ids = sorted(sender_ids.difference(self._lost_times, *sources))
        self._lost_times |= dict.fromkeys(lost_ids, now)
        return [Send(lost_ids, Resend(self._plan.round_id, needs_upload=True))] if lost_ids else []

    def _await_lost_uploads(
        self, holder_ids: Collection[int], transferring_ids: Container[int], now: float
    ) -> list[Effect]:
        if not self._lost_times or not (lost_ids := self._lost_times.keys() & self.participant_ids):
            return []
        due_at = max(self._lost_times[key] for key in lost_ids) + RESEND_TIMEOUT_S
        if now < due_at:
            self.deadline = min(self.deadline, due_at)
        is_arriving = any(key in transferring_ids or key in self.unverified_ids for key in lost_ids)
        if now < self._timeout_at and (now < due_at or is_arriving):
            return []
        if not self.select_list(holder_ids, list(self._lost_times)):
            raise ProtocolError(f"an aggregator has failed with the uploads of {len(lost_ids)} listed hospitals")
        listed_ids = set(self.participant_ids)
        return self._discard_sums([key for key in self._requests if not listed_ids.issuperset(key)], now)

    def _discard_sums(self, groups: list[SenderIds], now: float) -> list[Effect]:
        for sender_ids in groups:
            del self._requests[sender_ids]
            self._partial_sums.pop(sender_ids, None)
        return self._request_uploads(set[int]().union(*groups), now)

    def _start_merge(self, now: float) -> list[Effect]:
        """Every listed upload is here, so the list and its partial sums stay as they are until the result."""

        def finish(result: Commit | list[SenderIds]) -> None:
            self._merge_result = result

        self._is_merging = True
        self._calculations.submit(partial(self._build_commit, dict(self._partial_sums), self._own_uploads), finish)
        return self._poll_merge(now)

    def _build_commit(
        self, partial_sums: dict[SenderIds, bytes], own_uploads: RoundUploads
    ) -> Commit | list[SenderIds]:
        """Return the commit, or the senders of the wrong partial sums. The leader's own sum is checked when decoded."""
        own_ids = set(self.participant_ids).difference(*partial_sums)
        sums = [*partial_sums.values(), *([own_uploads.get_partial_sum(own_ids)] if own_ids else ())]
        response_tags = self.compute_response_tags(self.participant_ids)
        masked_sum = self._merge_sums(sums) if partial_sums else sums[0]
        wrong_groups = []
        if partial_sums and not self._coder.has_valid_tags(masked_sum, self.participant_ids, response_tags):
            wrong_groups = [
                sender_ids
                for sender_ids, encoded_sum in partial_sums.items()
                if not self._coder.has_valid_tags(encoded_sum, sender_ids, self.compute_response_tags(sender_ids))
            ]
        return wrong_groups or self.build_closed_commit(masked_sum, response_tags)

    def _poll_merge(self, now: float) -> list[Effect]:
        """Return the commit, or what replaces the wrong partial sums, once either is known."""
        if (result := self._merge_result) is None:
            return []
        self._is_merging, self._merge_result = False, None
        if isinstance(result, Commit):
            self.release_payloads()
            return [result]
        aggregator_ids = sorted({self._requests[sender_ids] for sender_ids in result})
        reason = f"its partial sum of round_id={self._plan.round_id} is not that of the requested uploads"
        effects: list[Effect] = [QuarantineAggregator(aggregator_id, reason) for aggregator_id in aggregator_ids]
        for aggregator_id in aggregator_ids:
            effects += self.remove_aggregator(aggregator_id, now)
        self.deadline = now
        return effects + self._discard_sums(result, now)

    def _merge_sums(self, encoded_sums: list[bytes]) -> bytes:
        """Empty `encoded_sums`, which frees the leader's own. Return b"" if one of them is malformed."""
        total = MaskedSum(self._coder)
        try:
            while encoded_sums:
                total.merge_partial_sum(encoded_sums.pop())
        except FieldError:
            return b""
        return total.encode()
