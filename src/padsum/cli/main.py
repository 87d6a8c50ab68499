"""Entry point of the `padsum` command."""

import io
import os
import sys
import warnings
from importlib import import_module
from typing import Annotated, Any

import typer
from typer.core import TyperGroup

from padsum.errors import ConfigError, PadsumError
from padsum.launcher import BLAS_THREAD_VARIABLES

# (command name, "module in padsum.cli:function or Typer group", help panel)
COMMANDS: tuple[tuple[str, str, str], ...] = (
    # Set up
    ("plan", "plan:plan_key_budget", "Set up"),
    ("init", "init:provision_bundles", "Set up"),
    ("join", "join:join_federation", "Set up"),
    ("install-service", "join:install_service", "Set up"),
    ("doctor", "doctor:check_installation", "Set up"),
    ("install-etcd", "init:locate_etcd", "Set up"),
    ("data", "data:app", "Set up"),
    # Run
    ("demo", "demo:run_demo", "Run"),
    ("up", "up:start_federation", "Run"),
    ("coordinator", "nodes:start_coordinator", "Run"),
    ("aggregator", "nodes:start_aggregator", "Run"),
    ("hospital", "nodes:start_hospital", "Run"),
    ("key-server", "nodes:start_key_server", "Run"),
    # Operate
    ("status", "status:show_status", "Operate"),
    ("member", "member:app", "Operate"),
    ("authority", "authority:app", "Operate"),
    ("certificate", "certificate:app", "Operate"),
    ("site", "site:app", "Operate"),
    ("limits", "join:show_limits", "Operate"),
    ("backup", "maintenance:back_up_log", "Operate"),
    ("restore", "maintenance:restore_log", "Operate"),
    ("prune", "maintenance:prune_aggregates", "Operate"),
    ("restart", "maintenance:restart_coordinators", "Operate"),
    ("cluster-version", "cluster_version:show_cluster_version", "Operate"),
    ("handover", "maintenance:hand_over_leadership", "Operate"),
    ("move-coordinator", "servers:move_coordinator", "Operate"),
    ("move-key-server", "servers:move_key_server", "Operate"),
    ("resize-coordinators", "servers:resize_coordinators", "Operate"),
    ("recover", "maintenance:recover_log", "Operate"),
    # Use the model
    ("job", "job:app", "Use the model"),
    ("history", "history:show_history", "Use the model"),
    ("report", "report:write_report", "Use the model"),
    ("export", "export:export_model", "Use the model"),
    ("predict", "predict:predict_images", "Use the model"),
    # Measure
    ("bench", "bench:run_scenario", "Measure"),
    ("bench-machines", "bench:machines_app", "Measure"),
    ("verify", "verify:verify_promises", "Measure"),
    ("export-record", "verify:export_record", "Measure"),
    ("leakage", "leakage:measure_leakage", "Measure"),
)


class PanelGroup(TyperGroup):
    """Lists the commands by panel in plain text. Typer's own panels import Rich, which triples the time of --help."""

    def format_commands(self, ctx: Any, formatter: Any) -> None:
        rows_by_panel: dict[str, list[tuple[str, str]]] = {}
        for name, _, panel in COMMANDS:
            rows_by_panel.setdefault(panel, []).append((name, self.commands[name].get_short_help_str(limit=200)))
        for panel, rows in rows_by_panel.items():
            with formatter.section(panel):
                formatter.write_dl(rows)


def print_version(requested: bool) -> None:
    if requested:
        from importlib.metadata import version

        print(f"padsum {version('padsum')}")
        raise typer.Exit


def handle_global_options(
    version: Annotated[
        bool, typer.Option("--version", callback=print_version, is_eager=True, help="Print the version and exit.")
    ] = False,
) -> None:
    """Train one model across hospitals, with every update masked by one-time pads.

    Exit codes: 0 success, 1 failure, 2 wrong usage or configuration, 130 interrupted.
    """


def create_app(command_name: str | None = None) -> typer.Typer:
    """If `command_name` is a command, import and register no other."""
    # Typer 0.20, which Flower requires, escapes "[default: ...]" for Rich even with rich_markup_mode=None.
    typer.core.HAS_RICH = False
    app = typer.Typer(
        name="padsum",
        cls=PanelGroup,
        callback=handle_global_options,
        no_args_is_help=True,
        add_completion=False,
        # A traceback with local variables could print key bytes or an update.
        pretty_exceptions_enable=False,
        rich_markup_mode=None,
    )
    for name, target, _ in [item for item in COMMANDS if item[0] == command_name] or COMMANDS:
        module_name, _, attribute_name = target.partition(":")
        command = getattr(import_module(f"padsum.cli.{module_name}"), attribute_name)
        if isinstance(command, typer.Typer):
            app.add_typer(command, name=name, no_args_is_help=True)
        else:
            app.command(name)(command)
    return app


def main() -> None:
    # BLAS reads these variables once, when NumPy is imported.
    for variable in BLAS_THREAD_VARIABLES:
        os.environ.setdefault(variable, "1")
    if isinstance(sys.stdout, io.TextIOWrapper):
        # Names of sites and jobs may not fit the locale's encoding.
        sys.stdout.reconfigure(errors="backslashreplace")
    warnings.formatwarning = lambda message, *_, **__: f"warning: {message}\n"
    try:
        create_app(*sys.argv[1:2])(prog_name="padsum")
    except (PadsumError, OSError) as error:
        import logging

        from padsum.launcher.logs import add_journal_priority

        print(add_journal_priority(f"error: {error}", logging.ERROR), file=sys.stderr)
        sys.exit(2 if isinstance(error, ConfigError) else 1)
