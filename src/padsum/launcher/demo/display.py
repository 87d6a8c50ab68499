"""The demo's output: a live progress bar on a terminal, and a line every few seconds elsewhere."""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from rich.console import Console
from rich.progress import BarColumn, MofNCompleteColumn, Progress, TextColumn, TimeElapsedColumn
from rich.table import Column

LINE_INTERVAL_S = 5.0


class Display:
    def __init__(self) -> None:
        self._console = Console(markup=False, highlight=False, emoji=False, soft_wrap=True)

    def print_line(self, text: str) -> None:
        self._console.print(text)

    @contextmanager
    def show_progress(self, title: str) -> Iterator[Callable[..., None]]:
        """Yield a function of (completed_count, total_count, detail="")."""
        detail_column = TextColumn("{task.fields[detail]}", markup=False, table_column=Column(no_wrap=True, ratio=1))
        columns = (TextColumn(title), BarColumn(20), MofNCompleteColumn(), TimeElapsedColumn(), detail_column)
        is_live = self._console.is_interactive
        printed_at = time.monotonic()
        with Progress(*columns, console=self._console, transient=True, expand=True, disable=not is_live) as progress:
            task_id = progress.add_task(title, total=None, detail="")

            def report_progress(completed_count: int, total_count: int, detail: str = "") -> None:
                nonlocal printed_at
                progress.update(task_id, completed=completed_count, total=total_count, detail=detail)
                if not is_live and time.monotonic() >= printed_at + LINE_INTERVAL_S:
                    printed_at = time.monotonic()
                    self.print_line(f"{title} {completed_count}/{total_count}  {detail}".rstrip())

            yield report_progress
