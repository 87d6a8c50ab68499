"""A coordinator process: the coordinator and its dashboard."""

import asyncio
from contextlib import ExitStack, closing

from padsum.audit.log import open_audit_log
from padsum.config.nodes import CoordinatorConfig
from padsum.coordinator.daemon import Coordinator, CoordinatorEnvironment
from padsum.dashboard.server import serve_dashboard
from padsum.events import NodeStarted, Observer
from padsum.storage import lock_directory
from padsum.tasks import unwrap_task_errors
from padsum.transport.tls import create_server_context


async def run_coordinator(config: CoordinatorConfig, *, observer: Observer | None = None) -> None:
    """Serve until cancelled."""
    with lock_directory(config.data_directory), ExitStack() as stack:
        if observer is None:
            audit_log = open_audit_log(config.audit_directory, config.audit_retention_days, config.data_directory)
            observer = stack.enter_context(closing(audit_log))
        observer.record(NodeStarted(config.name))
        coordinator = Coordinator(config, observer, CoordinatorEnvironment())
        with unwrap_task_errors():
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(serve_dashboard(config, coordinator))
                await coordinator.run(create_server_context(config.credentials))
