"""`padsum status`."""

import sys
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Annotated

import typer

from padsum.cli.arguments import OperatorArgument

WATCH_INTERVAL_S = 1.0


def show_status(
    directory: OperatorArgument,
    watch: Annotated[bool, typer.Option("--watch", help="Refresh every second until Ctrl-C.")] = False,
    as_json: Annotated[bool, typer.Option("--json", help="Print JSON; with --watch, one object per line.")] = False,
    links: Annotated[bool, typer.Option("--links", help="Print JSON with the stock and rate of every link.")] = False,
    job: Annotated[str | None, typer.Option(metavar="NUMBER|ID|NAME", help="Show the details of this job.")] = None,
) -> None:
    """Show the federation's rounds, jobs, key and replicas, or with a hospital's bundle, that site's own status."""
    import asyncio

    from padsum.cli.site import read_site_text
    from padsum.config.nodes import is_hospital_bundle

    if is_hospital_bundle(directory):
        asyncio.run(
            _print_status(
                lambda: asyncio.to_thread(read_site_text, directory, as_json or links, job), watch, as_json or links
            )
        )
    else:
        asyncio.run(_show_federation_status(directory, watch, as_json or links, links, job))


async def _show_federation_status(directory: Path, watch: bool, as_json: bool, links: bool, job: str | None) -> None:
    import msgspec

    from padsum.config.nodes import load_operator_config
    from padsum.coordinator.monitoring.text import format_status
    from padsum.operations.client import CoordinatorsUnavailableError, OperatorClient
    from padsum.operations.status import get_job_status

    async def read_text() -> str:
        try:
            status = await get_job_status(client, job, include_links=links)
        except CoordinatorsUnavailableError as error:
            if not watch:
                raise
            return msgspec.json.encode({"error": str(error)}).decode() if as_json else f"error: {error}"
        return msgspec.json.encode(status).decode() if as_json else format_status(status, shows_all_jobs=job is None)

    async with OperatorClient(load_operator_config(directory)) as client:
        await _print_status(read_text, watch, as_json)


async def _print_status(read_text: Callable[[], Awaitable[str]], watch: bool, as_json: bool) -> None:
    import asyncio

    if watch and not as_json and sys.stdout.isatty():
        from rich.live import Live
        from rich.text import Text

        with Live(auto_refresh=False) as live:
            while True:
                live.update(Text(await read_text()), refresh=True)
                await asyncio.sleep(WATCH_INTERVAL_S)
    typer.echo(await read_text())
    while watch:
        await asyncio.sleep(WATCH_INTERVAL_S)
        typer.echo(("" if as_json else "\n") + await read_text())
