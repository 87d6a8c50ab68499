"""`padsum bench` and `padsum bench-machines`."""

from enum import StrEnum
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

if TYPE_CHECKING:
    from padsum.bench.scenario import Scenario


class Scheme(StrEnum):
    GRAPH = "graph"
    STRIPED = "striped"


ScenarioArgument = Annotated[Path, typer.Argument(metavar="SCENARIO.toml", help="See docs/scenarios.md.")]
RunArgument = Annotated[Path, typer.Argument(metavar="DIR", help="The output directory of `prepare`, or a copy of it.")]
OutputOption = Annotated[Path, typer.Option(metavar="DIR", help="A new or empty directory for the run.")]
SchemeOption = Annotated[Scheme | None, typer.Option(help="The masking scheme. Default: striped.")]
GraphDegreeOption = Annotated[
    int | None, typer.Option(min=0, help="Links per hospital with --scheme graph. Default: 0, the complete graph.")
]
SeedOption = Annotated[int | None, typer.Option(min=0, help="Replaces the scenario's seed.")]
DurationOption = Annotated[float | None, typer.Option(metavar="SECONDS", help="Replaces the scenario's duration_s.")]
SetOption = Annotated[
    list[str] | None,
    typer.Option(
        "--set", metavar="KEY=VALUE", help="Replaces any key, in TOML syntax: key.rate_sigma=0.6. Repeatable."
    ),
]

machines_app = typer.Typer(help="Run a scenario on separate machines: prepare, run on each, pack on each, report.")


def run_scenario(
    scenario_path: ScenarioArgument,
    output: OutputOption,
    scheme: SchemeOption = None,
    graph_degree: GraphDegreeOption = None,
    seed: SeedOption = None,
    duration: DurationOption = None,
    assignments: SetOption = None,
    discard_history: Annotated[
        bool, typer.Option("--discard-history", help="Delete the history and data directories if the check passes.")
    ] = False,
) -> None:
    """Run a scenario on real processes, check its history and write DIR/report.json. Exit 1 if the check fails."""
    from padsum.bench.layout import RunLayout
    from padsum.bench.runner import remove_history, run_benchmark
    from padsum.launcher.supervisor import interrupt_on_termination

    scenario = _read_scenario(scenario_path, scheme, graph_degree, seed, duration, assignments)
    interrupt_on_termination()
    _show_report(run_benchmark(scenario, output, _show_progress), output)
    if discard_history:
        remove_history(RunLayout(output))


@machines_app.command("prepare")
def prepare_run(
    scenario_path: ScenarioArgument,
    output: OutputOption,
    coordinator_hosts: Annotated[str, typer.Option(metavar="HOST,...", help="Coordinators take these hosts in turn.")],
    key_server_hosts: Annotated[str, typer.Option(metavar="HOST,...", help="Key servers take these hosts in turn.")],
    aggregator_hosts: Annotated[str, typer.Option(metavar="HOST,...", help="Aggregators take these in turn.")] = "",
    first_port: Annotated[int, typer.Option(min=1, max=65000, help="Servers use up to 148 ports from here.")] = 7400,
    scheme: SchemeOption = None,
    graph_degree: GraphDegreeOption = None,
    seed: SeedOption = None,
    duration: DurationOption = None,
    assignments: SetOption = None,
) -> None:
    """Write the bundles of a run. Copy DIR to every machine, and keep it here for the report."""
    from padsum.bench.layout import RunLayout
    from padsum.bench.provision import provision_remote_run

    scenario = _read_scenario(scenario_path, scheme, graph_degree, seed, duration, assignments)
    federation = provision_remote_run(
        scenario,
        RunLayout(output.absolute()),
        coordinator_hosts.split(","),
        key_server_hosts.split(","),
        first_port,
        aggregator_hosts.split(",") if aggregator_hosts else (),
    )
    for node_id, coordinator in enumerate(federation.coordinators):
        typer.echo(f"coordinator-{node_id}  {coordinator.address}")
    for node_id, aggregator in enumerate(federation.aggregators):
        typer.echo(f"aggregator-{node_id}  {aggregator.address}")
    for node_id, key_server in enumerate(federation.key_servers):
        typer.echo(f"key-server-{node_id}  {key_server.address}")
    typer.echo(f"hospital-0..{scenario.federation.hospitals - 1}  any machine")


@machines_app.command("run")
def run_nodes(
    directory: RunArgument,
    nodes: Annotated[list[str], typer.Argument(help="Names, ranges or roles: coordinator-0 hospital-0..9 key-server.")],
    start_time: Annotated[
        float,
        typer.Option(
            min=1e9, metavar="UNIX_TIME", help="The start of the measured interval: the same on every machine."
        ),
    ],
    data_root: Annotated[
        Path | None, typer.Option(help="Keep the nodes' data directories here, apart from the history.")
    ] = None,
) -> None:
    """Run this machine's nodes until the measured interval ends. After a power loss, repeat the same command."""
    from padsum.bench.layout import RunLayout
    from padsum.bench.runner import run_machine
    from padsum.launcher.supervisor import interrupt_on_termination

    interrupt_on_termination()
    run_machine(RunLayout(directory.absolute()), nodes, start_time, data_root, _show_progress)


@machines_app.command("pack")
def pack_history(
    directory: RunArgument,
    output: Annotated[Path, typer.Option(metavar="DIR", help="Receives the archive's parts.")],
    part_mb: Annotated[float, typer.Option(min=0.01, max=2000, help="The largest size of a part.")] = 60.0,
) -> None:
    """Pack this machine's history and replica files, also while its nodes run."""
    from padsum.bench.archive import pack_run
    from padsum.bench.layout import RunLayout

    for path in pack_run(RunLayout(directory.absolute()), output, int(part_mb * 1e6)):
        typer.echo(f"{path}  {path.stat().st_size / 1e6:.1f} MB")


@machines_app.command("report")
def report_run(
    directory: RunArgument,
    archives: Annotated[
        list[Path] | None, typer.Argument(help="The output of `pack`: parts, or directories above them.")
    ] = None,
) -> None:
    """Merge the archives into DIR, check the history and write DIR/report.json. Exit 1 if the check fails."""
    from padsum.bench.archive import merge_archives
    from padsum.bench.layout import RunLayout
    from padsum.bench.runner import write_report

    layout = RunLayout(directory.absolute())
    layout.read_scenario()
    _show_progress(f"Merged {merge_archives(layout, archives or ())} archives. Checking the history.")
    _show_report(write_report(layout), directory)


def _read_scenario(
    path: Path,
    scheme: Scheme | None,
    graph_degree: int | None,
    seed: int | None,
    duration_s: float | None,
    assignments: list[str] | None,
) -> "Scenario":
    from padsum.bench.scenario import read_scenario
    from padsum.config.toml import build_table
    from padsum.datasets.preparation import PATIENT_ASSUMPTION

    rounds = {"scheme": scheme, "graph_degree": graph_degree}
    options = build_table({"seed": seed, "duration_s": duration_s, "rounds": rounds})
    scenario = read_scenario(path, options, assignments or ())
    if scenario.training.data is not None:
        _show_progress(PATIENT_ASSUMPTION)
    return scenario


def _show_progress(text: str) -> None:
    typer.echo(text, err=True)


def _show_report(report: dict[str, Any], directory: Path) -> None:
    from padsum.bench.layout import RunLayout
    from padsum.bench.report import format_report

    typer.echo(format_report(report))
    typer.echo(f"Report: {RunLayout(directory).report_path}")
    if report["failure_reason"]:
        typer.echo(f"The check failed: {report['failure_reason']}.", err=True)
        raise typer.Exit(1)
