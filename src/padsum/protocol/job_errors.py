"""Ends a job's error at that job, in every daemon (journal/decisions/job-error-boundaries.md)."""

import contextlib
import logging
from collections.abc import Callable, Iterator

from padsum.errors import PadsumError
from padsum.protocol.errors import LogError

logger = logging.getLogger(__name__)


class InvariantError(RuntimeError):
    """This process's state contradicts the log or the protocol, so it must not go on."""


class JobError(PadsumError):
    """An unexpected exception in one job's work. The message has only its type, so other nodes may see it."""


# No boundary catches these.
FATAL_ERRORS: tuple[type[Exception], ...] = (InvariantError, AssertionError, LogError)


class JobBoundary:
    """A reusable context manager that passes an exception to `handle_failure`, and continues after its block."""

    def __init__(self, handle_failure: Callable[[Exception], None]) -> None:
        self._handle_failure = handle_failure

    def __enter__(self) -> None:
        pass

    def __exit__(self, error_type: object, error: BaseException | None, traceback: object) -> bool:
        if not isinstance(error, Exception) or isinstance(error, FATAL_ERRORS):
            return False
        self._handle_failure(error)
        return True


def report_job_error(error: Exception, job_id: str) -> PadsumError:
    """Return a PadsumError as it is. Log any other exception, and return its JobError."""
    if isinstance(error, PadsumError):
        return error
    logger.error("a job's work has failed", exc_info=error, extra={"job_id": job_id})
    name = "MemoryError" if isinstance(error, MemoryError) else type(error).__name__
    return JobError(f"the job's work raised {name} (the node's log has the traceback)")


@contextlib.contextmanager
def convert_job_errors(job_id: str) -> Iterator[None]:
    """The boundary for a caller that already confines a PadsumError to its job."""
    try:
        yield
    except Exception as error:
        if isinstance(error, (PadsumError, *FATAL_ERRORS)):
            raise
        raise report_job_error(error, job_id) from None
