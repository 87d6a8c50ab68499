"""Which job of which federation a report describes."""

from typing import Final

import msgspec

from padsum.formatting import format_wall_time

_STATUS_TEXTS: Final = {
    "finished": "finished",
    "queued": "is queued,",
    "running": "is still running,",
    "paused": "is paused",
    "stopped": "was stopped",
    "ended": "has ended",
}


class JobOrigin(msgspec.Struct, frozen=True, kw_only=True):
    """`status` is that of `padsum job list`. A field that the source lacks is None."""

    federation_name: str | None
    job_number: int | None
    job_id: str
    status: str
    start_wall_time: float
    last_round_wall_time: float | None

    def describe_status(self, round_count: int, planned_round_count: int) -> str:
        return f"The job {_STATUS_TEXTS[self.status]} after {round_count} of {planned_round_count} rounds."

    def format_fields(self) -> dict[str, object]:
        """Return the known fields by their headings."""
        fields = {
            "Federation": self.federation_name,
            "Job number": self.job_number,
            "Job ID": self.job_id,
            "Started": format_wall_time(self.start_wall_time),
            "Last round": self.last_round_wall_time and format_wall_time(self.last_round_wall_time),
        }
        return {heading: value for heading, value in fields.items() if value}
