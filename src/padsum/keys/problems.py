"""The current problems of one key server or device, for the log and the leader's status."""

import logging
from collections.abc import Iterable

from padsum.protocol.key_messages import KeyProblem, KeyProblemCause
from padsum.protocol.round_messages import truncate_text

logger = logging.getLogger(__name__)


class ProblemTable:
    """A problem is identified by its cause, its link (`peer_id` None: all links) and the call that showed it."""

    def __init__(self, source_name: str) -> None:
        self.source_name = source_name
        self._details: dict[tuple[KeyProblemCause, int | None, str], str] = {}

    def report_problem(self, cause: KeyProblemCause, detail: str, peer_id: int | None = None, call: str = "") -> None:
        """Record the problem, and log it if it is new. `detail` goes to the leader, so it must not quote a reply."""
        previous_detail = self._details.get((cause, peer_id, call))
        # The first error of a broken connection rarely says why the reconnection fails.
        if previous_detail is None or (cause is KeyProblemCause.UNREACHABLE and detail != previous_detail):
            link_name = "" if peer_id is None else f", link to hospital-{peer_id}"
            logger.warning("%s%s: %s", self.source_name, link_name, detail)
        self._details[cause, peer_id, call] = detail

    def clear_problem(self, cause: KeyProblemCause, peer_id: int | None = None, call: str = "") -> None:
        self._details.pop((cause, peer_id, call), None)

    def list_problems(self, peer_ids: Iterable[int]) -> list[KeyProblem]:
        """Return one problem per cause that affects a link to `peer_ids`."""
        all_ids = set(peer_ids) if self._details else set()
        groups: dict[KeyProblemCause, tuple[set[int], str]] = {}
        for (cause, peer_id, _), detail in self._details.items():
            if affected_ids := all_ids if peer_id is None else all_ids & {peer_id}:
                groups.setdefault(cause, (set(), detail))[0].update(affected_ids)
        return [
            KeyProblem(cause, truncate_text(self.source_name), tuple(sorted(affected_ids)), truncate_text(detail))
            for cause, (affected_ids, detail) in groups.items()
        ]
