"""A daemon's log: JSON lines on standard error."""

import json
import logging
import os
import sys
import syslog
from datetime import UTC, datetime

from padsum.clock import get_monotonic_time

REPEAT_PERIOD_S = 60.0
_STANDARD_RECORD_FIELDS = frozenset(vars(logging.makeLogRecord({}))) | {"message", "asctime"}
_PRIORITIES = {
    logging.CRITICAL: syslog.LOG_CRIT,
    logging.ERROR: syslog.LOG_ERR,
    logging.WARNING: syslog.LOG_WARNING,
    logging.INFO: syslog.LOG_INFO,
}


def add_journal_priority(text: str, level: int) -> str:
    """If standard error is journald's stream, prefix each line with the priority of `level`, as in sd-daemon(3).

    A child process inherits JOURNAL_STREAM also if its standard error is a file, so systemd.exec(5) says to compare.
    """
    if (journal_stream := os.environ.get("JOURNAL_STREAM")) is None:
        return text
    status = os.fstat(sys.stderr.fileno())
    if journal_stream != f"{status.st_dev}:{status.st_ino}":
        return text
    priority = next((value for min_level, value in _PRIORITIES.items() if level >= min_level), syslog.LOG_DEBUG)
    return "\n".join(f"<{priority}>{line}" for line in text.split("\n"))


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
        return add_journal_priority(json.dumps(fields, default=str), record.levelno)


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
