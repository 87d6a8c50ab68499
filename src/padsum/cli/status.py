"""`padsum status`."""

from typing import Annotated

import typer

from padsum.cli.arguments import OperatorArgument

WATCH_INTERVAL_S = 1.0


def show_status(
    directory: OperatorArgument,
    watch: Annotated[bool, typer.Option("--watch", help="Refresh every second until Ctrl-C.")] = False,
    as_json: Annotated[bool, typer.Option("--json", help="Print JSON; with --watch, one object per line.")] = False,
    links: Annotated[bool, typer.Option("--links", help="Print JSON with the stock and rate of every link.")] = False,
) -> None:
    """Show the rounds, the job, the key, the replicas, and what the next round waits for."""
    import asyncio

    import msgspec
    from rich.console import Console
    from rich.live import Live
    from rich.text import Text

    from padsum.config.nodes import load_operator_config
    from padsum.coordinator.monitoring.text import format_status
    from padsum.operations.client import CoordinatorsUnavailableError, OperatorClient

    as_json = as_json or links

    async def read_text(client: OperatorClient) -> str:
        try:
            status = await client.get_status(include_links=links)
        except CoordinatorsUnavailableError as error:
            if not watch:
                raise
            return msgspec.json.encode({"error": str(error)}).decode() if as_json else f"error: {error}"
        return msgspec.json.encode(status).decode() if as_json else format_status(status)

    async def show() -> None:
        async with OperatorClient(load_operator_config(directory)) as client:
            if watch and not as_json and Console().is_terminal:
                with Live(auto_refresh=False) as live:
                    while True:
                        live.update(Text(await read_text(client)), refresh=True)
                        await asyncio.sleep(WATCH_INTERVAL_S)
            typer.echo(await read_text(client))
            while watch:
                await asyncio.sleep(WATCH_INTERVAL_S)
                typer.echo(("" if as_json else "\n") + await read_text(client))

    asyncio.run(show())
