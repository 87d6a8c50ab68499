"""Turns a scenario into a run directory with a bundle for every node."""

import itertools
from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from padsum.bench.jobs import ScenarioJob, list_jobs
from padsum.bench.layout import RunLayout, format_node_name
from padsum.bench.scenario import Scenario
from padsum.config.address import Address, parse_address
from padsum.config.federation import (
    AggregatorSpec,
    CoordinatorSpec,
    Federation,
    HospitalSpec,
    KeyServerSpec,
    parse_federation,
)
from padsum.config.toml import Table, build_table, convert_table, merge_tables
from padsum.datasets.dataset import Dataset, get_job_fields, is_dataset, read_manifest
from padsum.datasets.partition import partition_dataset
from padsum.datasets.preparation import assume_views, prepare_dataset
from padsum.datasets.writer import save_dataset
from padsum.errors import ConfigError
from padsum.learning.job import JobSpec, create_vector_job
from padsum.operations.ports import PortAllocator
from padsum.operations.provision import provision_federation

PORTS_PER_COORDINATOR = 4


def build_federation(scenario: Scenario, job: Table, source: object) -> Federation:
    """Return the scenario's federation, without addresses. The scenario's [job] table overrides keys of `job`.

    With [[jobs]], the federation has no job of its own: the harness starts them.
    """
    table = {
        "name": "bench",
        "hospital_count": scenario.federation.hospitals,
        "coordinator_count": scenario.federation.coordinators,
        "aggregator_count": scenario.federation.aggregators,
        "key_server_count": scenario.key_server_count,
        "policy": scenario.policy,
        "rounds": {"interval_s": scenario.federation.round_interval_s} | scenario.rounds,
        "key": build_table(scenario.key.supply),
        "job": None if scenario.jobs else merge_tables(job, scenario.job),
        "learning": scenario.learning,
    }
    return parse_federation(table, source)


def build_job_specs(scenario: Scenario, layout: RunLayout) -> dict[ScenarioJob, JobSpec]:
    """Return what the operator signs for each job of [[jobs]]."""
    common_table = merge_tables(_build_base_job(scenario, layout), scenario.job)
    specs = {}
    for job in list_jobs(scenario) if scenario.jobs else ():
        table = common_table | {"name": job.name, "parameter_count": job.parameters}
        if len(job.hospital_ids) < scenario.federation.hospitals:
            table["hospital_ids"] = job.hospital_ids
        specs[job] = convert_table(table, JobSpec, f"scenario {scenario.name!r}, job {job.name!r}")
    return specs


def _build_base_job(scenario: Scenario, layout: RunLayout) -> Table:
    if scenario.training.data is None:
        return build_table(create_vector_job(scenario.federation.parameters))
    return get_job_fields(read_manifest(layout.dataset_directory)) | {"parameter_count": scenario.federation.parameters}


def provision_local_run(scenario: Scenario, layout: RunLayout, port_allocator: PortAllocator) -> Federation:
    """Provision on loopback. A server that needs a proxy gets an advertised address besides its listen address."""
    proxied_targets = scenario.get_proxied_targets()
    allocate, counts = port_allocator.allocate_address, scenario.federation
    coordinators, aggregators = [CoordinatorSpec()] * counts.coordinators, [AggregatorSpec()] * counts.aggregators
    key_servers = [KeyServerSpec()] * scenario.key_server_count
    if scenario.network.needs_proxy or proxied_targets - {"key_server"}:
        coordinators = [
            CoordinatorSpec(
                address=allocate(),
                listen_address=allocate(),
                etcd_peer_address=allocate(),
                etcd_peer_listen_address=allocate(),
            )
            for _ in coordinators
        ]
        aggregators = [AggregatorSpec(address=allocate(), listen_address=allocate()) for _ in aggregators]
    if not proxied_targets.isdisjoint(("hospital", "key_server")):
        key_servers = [KeyServerSpec(address=allocate(), listen_address=allocate()) for _ in key_servers]
    return _provision_run(scenario, layout, coordinators, aggregators, key_servers, port_allocator)


def provision_remote_run(
    scenario: Scenario,
    layout: RunLayout,
    coordinator_hosts: Sequence[str],
    key_server_hosts: Sequence[str],
    first_port: int,
    aggregator_hosts: Sequence[str] = (),
) -> Federation:
    """Provision for separate machines. The servers of each role take the given hosts in turn."""
    if scenario.network.needs_proxy or scenario.get_proxied_targets():
        raise ConfigError(
            'the [network] keys, "partition" and "slow_network" need the proxies of a run on one machine; '
            "on separate machines, delay and cut the real network"
        )
    ports = itertools.count(first_port)

    def create_addresses(hosts: Sequence[str], count: int, port_count: int = 1) -> list[Address]:
        return [
            _create_address(host, min(itertools.islice(ports, port_count)))
            for host in itertools.islice(itertools.cycle(hosts), count)
        ]

    counts = scenario.federation
    if counts.aggregators and not aggregator_hosts:
        raise ConfigError(f"federation.aggregators={counts.aggregators} needs --aggregator-hosts")
    coordinator_addresses = create_addresses(coordinator_hosts, counts.coordinators, PORTS_PER_COORDINATOR)
    key_server_addresses = create_addresses(key_server_hosts, scenario.key_server_count)
    return _provision_run(
        scenario,
        layout,
        [CoordinatorSpec(address=address) for address in coordinator_addresses],
        [AggregatorSpec(address=address) for address in create_addresses(aggregator_hosts, counts.aggregators)],
        [KeyServerSpec(address=address) for address in key_server_addresses],
        None,
    )


def _create_address(host: str, port: int) -> Address:
    try:
        return parse_address(str(Address(host.strip(), port)))
    except ValueError as error:
        raise ConfigError(f"host={host!r}: {error}") from None


def _provision_run(
    scenario: Scenario,
    layout: RunLayout,
    coordinators: Sequence[CoordinatorSpec],
    aggregators: Sequence[AggregatorSpec],
    key_servers: Sequence[KeyServerSpec],
    port_allocator: PortAllocator | None,
) -> Federation:
    source = f"scenario {scenario.name!r}"
    if layout.directory.exists() and any(layout.directory.iterdir()):
        raise ConfigError(f"output directory {layout.directory} is not empty; a recorded run is never overwritten")
    federation = build_federation(scenario, build_table(create_vector_job(scenario.federation.parameters)), source)
    parts: list[Dataset] = []
    if scenario.training.data is not None:
        dataset = _import_training_data(scenario.training.data, scenario.training.backbone, layout)
        federation = build_federation(scenario, _build_base_job(scenario, layout), source)
        dataset = assume_views(dataset, tuple(scenario.job.get("views", ())))
        parts = partition_dataset(dataset, scenario.federation.hospitals, scenario.seed)
    build_job_specs(scenario, layout)  # An invalid job must fail before any node starts.
    part_directories = [
        layout.cluster_directory / format_node_name("hospital", hospital_id) / "dataset"
        for hospital_id in range(len(parts))
    ]
    hospitals = [HospitalSpec(learning=replace(federation.learning, data=path)) for path in part_directories]
    federation = replace(
        federation,
        coordinators=tuple(coordinators),
        aggregators=tuple(aggregators),
        key_servers=tuple(key_servers),
        hospitals=tuple(hospitals),
    )
    federation = provision_federation(federation, layout.cluster_directory, port_allocator)
    for directory, part in zip(part_directories, parts, strict=True):
        save_dataset(directory, part)
    layout.write_scenario(scenario)
    return federation


def _import_training_data(source_path: Path, backbone_name: str, layout: RunLayout) -> Dataset:
    dataset = prepare_dataset(source_path, layout.dataset_directory, backbone_name, lambda done, total: None)
    if not is_dataset(layout.dataset_directory):
        save_dataset(layout.dataset_directory, dataset)
    return dataset
