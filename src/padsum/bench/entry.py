"""The entry point of a node under the harness: `python -m padsum.bench.entry NOTICE_SOCKET BUNDLE`.

It runs the real daemon with a recording observer, the shims and the synthetic workload. Each role imports its daemon
late, so that a process holds only its own libraries and its memory is that of a deployed node.
"""

import asyncio
import sys
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING, Any

from padsum.bench import shims, synthetic
from padsum.bench.control import CONTROL_SIGNAL, NodeControl, Notice, read_control, send_notice
from padsum.bench.dropouts import RoundDropout
from padsum.bench.jobs import list_jobs
from padsum.bench.layout import RunLayout
from padsum.bench.recorder import Recorder
from padsum.bench.seeding import Stream, create_generator
from padsum.config.nodes import (
    AggregatorConfig,
    CoordinatorConfig,
    HospitalConfig,
    KeyServerConfig,
    NodeConfig,
    load_node_config,
)
from padsum.launcher.daemon import run_daemon
from padsum.launcher.imports import accelerate_imports

if TYPE_CHECKING:
    from padsum.hospital.environment import HospitalEnvironment

LISTEN_POLL_INTERVAL_S = 0.1


class BenchNode:
    def __init__(self, notice_path: Path, config: NodeConfig) -> None:
        self._notice_path = notice_path
        self._config = config
        self._layout = RunLayout(config.bundle_directory.parent.parent)
        self._scenario = self._layout.read_scenario()
        self._recorder = Recorder(self._layout.history_directory / config.name)
        self._clock = shims.WallClock()
        self._disk = shims.Disk(config.data_directory)
        self._control = NodeControl()
        self._on_control: Callable[[NodeControl], None] = lambda previous: None

    async def run(self) -> None:
        asyncio.get_running_loop().add_signal_handler(CONTROL_SIGNAL, self._load_control)
        self._load_control()
        if isinstance(self._config, HospitalConfig):
            await self._run_hospital(self._config)
        elif isinstance(self._config, KeyServerConfig):
            await self._run_key_server(self._config)
        elif isinstance(self._config, AggregatorConfig):
            with accelerate_imports():
                from padsum.aggregator.daemon import run_aggregator

            await run_aggregator(self._config)
        elif isinstance(self._config, CoordinatorConfig):
            with accelerate_imports():
                from padsum.launcher.coordinator import run_coordinator

            await run_coordinator(self._config, observer=self._recorder)

    def _load_control(self) -> None:
        previous, self._control = self._control, read_control(self._layout.get_control_path(self._config.name))
        self._clock.offset_s = self._control.clock_offset_s
        self._disk.set_full(self._control.is_disk_full)
        self._disk.set_fsync_delay(self._control.fsync_delay_s)
        self._on_control(previous)

    def _report_ready(self) -> None:
        send_notice(self._notice_path, Notice(self._config.name))

    async def _run_hospital(self, config: HospitalConfig) -> None:
        with accelerate_imports():
            from padsum.bench.corruption import Corruptor
            from padsum.bench.interceptor import Interceptor
            from padsum.hospital.daemon import run_hospital
            from padsum.transport.connection import connect

        def report_dropout(dropout: RoundDropout) -> None:
            self._recorder.record_dropout(dropout)
            send_notice(self._notice_path, Notice(config.name, dropout))

        dropped_round_id = self._recorder.read_dropped_round_id()
        generator = create_generator(
            self._scenario.seed, Stream.CORRUPTION, config.hospital_id, self._recorder.boot_index
        )
        corruptor = Corruptor(lambda: self._control, generator)
        interceptor = Interceptor(
            self._scenario, config.hospital_id, connect, self._report_ready, report_dropout, dropped_round_id, corruptor
        )
        await run_hospital(
            config, observer=self._recorder, connect=interceptor.connect, environment=self._build_environment(config)
        )

    def _build_environment(self, config: HospitalConfig) -> "HospitalEnvironment":
        from padsum.hospital.environment import HospitalEnvironment
        from padsum.hospital.site import Site

        scenario, hospital_id = self._scenario, config.hospital_id
        jobs = {job.name: job for job in list_jobs(scenario)}
        trainers = {
            name: synthetic.RandomTrainer(scenario.seed, job.parameters, hospital_id, self._recorder.boot_index, index)
            for index, (name, job) in enumerate(jobs.items())
            if scenario.training.data is None
        }
        training_factor = synthetic.draw_training_factor(scenario, hospital_id)

        def get_training_delay(model: Any) -> float:
            if self._control.training_s is not None:
                return self._control.training_s
            return training_factor * job.training_s if (job := jobs.get(model.job.name)) else 0.0

        return HospitalEnvironment(
            create_site=Site, get_trainer=lambda job: trainers.get(job.name), get_training_delay=get_training_delay
        )

    async def _run_key_server(self, config: KeyServerConfig) -> None:
        with accelerate_imports():
            from padsum.key_server.daemon import create_link_table, run_key_server

        links = create_link_table(config)
        usual_rates = synthetic.draw_link_rates(self._scenario)

        def update_links(previous: NodeControl) -> None:
            control = self._control
            rates = usual_rates * control.is_started
            if control.is_started and not previous.is_started:
                links.set_rates({link: rates[link] for link in links.get_links()})
                links.reset_pools(self._scenario.key.initial_age_s)
            for link, factor in control.link_factors:
                rates[link] *= factor
            links.set_rates({link: rates[link] for link in links.get_links()})
            links.set_corrupt(previous.corrupt_links, False)
            links.set_corrupt(control.corrupt_links, True)

        # Pools live in memory, so a key server that restarts during the measured interval starts with empty ones.
        update_links(self._control)
        links.reset_pools(0.0)
        self._on_control = update_links

        async def report_when_listening() -> None:
            await _wait_until_listening(config)
            self._report_ready()

        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(report_when_listening())
            await run_key_server(config, observer=self._recorder, links=links)


async def _wait_until_listening(config: KeyServerConfig) -> None:
    while True:
        await asyncio.sleep(LISTEN_POLL_INTERVAL_S)
        try:
            _, writer = await asyncio.open_connection(config.listen_address.host, config.listen_address.port)
        except OSError:
            continue
        writer.close()
        return


def main() -> None:
    notice_path, bundle_directory = map(Path, sys.argv[1:])
    config = load_node_config(bundle_directory, NodeConfig)
    run_daemon(config.name, BenchNode(notice_path, config).run)


if __name__ == "__main__":
    main()
