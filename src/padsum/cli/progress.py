"""The progress bar of long commands."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager


@contextmanager
def show_progress(description: str, enabled: bool = True) -> Iterator[Callable[[int, int], None]]:
    """Yield a callback (completed_count, total_count) that drives a progress bar on a terminal's standard error."""
    from rich.console import Console
    from rich.progress import MofNCompleteColumn, Progress

    console = Console(stderr=True)
    columns = (*Progress.get_default_columns(), MofNCompleteColumn())
    with Progress(
        *columns, console=console, transient=True, redirect_stdout=False, disable=not (enabled and console.is_terminal)
    ) as progress:
        task_id = progress.add_task(description, total=None)
        yield lambda completed_count, total_count: progress.update(
            task_id, completed=completed_count, total=total_count
        )
