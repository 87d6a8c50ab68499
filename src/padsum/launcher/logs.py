"""A daemon's log: JSON lines on standard error."""

import json
import logging
import sys
from datetime import UTC, datetime

from padsum.clock import get_monotonic_time

REPEAT_PERIOD_S = 60.0
_STANDARD_RECORD_FIELDS = frozenset(vars(logging.makeLogRecord({}))) | {"message", "asctime"}


class JsonFormatter(logging.Formatter):
    """Formats a record as one JSON object. The entries of `extra=` become fields."""

    def __init__(self, node_name: str) -> None:
        super().__init__()
        self._node_name = node_name

    def format(self, record: logging.LogRecord) -> str:
        fields = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "node": self._node_name,
            "logger": record.name,
            "message": record.getMessage(),
        }
        fields |= {name: value for name, value in vars(record).items() if name not in _STANDARD_RECORD_FIELDS}
        if record.exc_info:
            fields["exception"] = self.formatException(record.exc_info)
        return json.dumps(fields, default=str)


class RepeatFilter(logging.Filter):
    """Drops a warning or error that was already logged in this period, so that a retry loop cannot fill the disk."""

    def __init__(self) -> None:
        super().__init__()
        self._period_end = 0.0
        self._messages: set[str] = set()

    def filter(self, record: logging.LogRecord) -> bool:
        if record.levelno < logging.WARNING:
            return True
        if (now := get_monotonic_time()) >= self._period_end:
            self._period_end, self._messages = now + REPEAT_PERIOD_S, set()
        message = record.getMessage()
        is_new = message not in self._messages
        self._messages.add(message)
        return is_new


def configure_logging(node_name: str, level: str = "info") -> None:
    handler = logging.StreamHandler(sys.stderr)
    handler.setFormatter(JsonFormatter(node_name))
    handler.addFilter(RepeatFilter())
    logging.basicConfig(level=level.upper(), handlers=[handler], force=True)
    logging.captureWarnings(True)
