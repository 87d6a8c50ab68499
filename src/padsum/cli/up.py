"""`padsum up`."""

import typer

from padsum.cli.arguments import FederationArgument

POLL_INTERVAL_S = 0.5


def start_federation(directory: FederationArgument) -> None:
    """Run every node of a federation on this machine until Ctrl-C, and restart nodes that exit."""
    import time

    from padsum.config.nodes import find_federation_directory, read_latest_roster
    from padsum.dashboard.server import format_dashboard_urls
    from padsum.launcher.cluster import LOG_DIRECTORY_NAME, LocalCluster, check_local_servers
    from padsum.launcher.supervisor import Supervisor, interrupt_on_termination
    from padsum.operations.operator_bundle import update_operator_bundle
    from padsum.operations.transaction import complete_transaction

    complete_transaction(directory)
    directory = find_federation_directory(directory)
    check_local_servers(directory)
    interrupt_on_termination()
    with LocalCluster(directory) as cluster:
        cluster.start()
        typer.echo(f"Started {len(cluster.nodes)} nodes. Logs: {directory / LOG_DIRECTORY_NAME}")
        typer.echo(f"Watch it with: padsum status {directory} --watch. Stop it with Ctrl-C.")
        update_operator_bundle(operator := cluster.load_operator_config(), read_latest_roster(operator))
        typer.echo(format_dashboard_urls(operator))
        supervisor = Supervisor(cluster, typer.echo)
        while True:
            time.sleep(POLL_INTERVAL_S)
            supervisor.restart_exited_nodes()
            supervisor.start_new_nodes()
