"""Runs one job's blocking call in a thread of its own, so that it waits for no other and fails only that job."""

import asyncio
import contextlib
import errno
import logging
import os
from collections.abc import Callable
from typing import TypeVar

from padsum.errors import PadsumError
from padsum.learning.trainer import TrainerError

Result = TypeVar("Result")

logger = logging.getLogger(__name__)


async def call_in_thread(
    start_thread: Callable[[Callable[[], None]], object], compute: Callable[[], Result], activity: str, job_id: str
) -> Result | PadsumError:
    """Return any exception as a PadsumError that the leader may see."""
    loop, results = asyncio.get_running_loop(), asyncio.Queue[Result | PadsumError]()

    def compute_result() -> Result | PadsumError:
        try:
            return compute()
        except TrainerError as error:
            if error.summary == str(error):
                return error
            logger.error("%s failed for job_id=%s: %s", activity, job_id, error)
            return PadsumError(f"{error.summary}; see this hospital's log")
        except PadsumError as error:
            return error
        except OSError as error:
            logger.error("a file operation for the update of job_id=%s failed: %s", job_id, error)
            return PadsumError(f"a file operation failed: {os.strerror(error.errno or errno.EIO)}")
        except Exception as error:
            logger.exception("%s failed for job_id=%s", activity, job_id)
            return PadsumError(f"{activity} raised {type(error).__name__}; see this hospital's log")

    def deliver_result() -> None:
        result = compute_result()
        with contextlib.suppress(RuntimeError):  # The event loop has closed.
            loop.call_soon_threadsafe(results.put_nowait, result)

    start_thread(deliver_result)
    return await results.get()
