"""The harness's view of the running cluster, through an operator's client."""

from typing import Any, NamedTuple

import msgspec

from padsum.bench.jobs import list_jobs
from padsum.bench.layout import format_node_name
from padsum.bench.scenario import Scenario
from padsum.coordinator.status import FederationStatus
from padsum.errors import PadsumError
from padsum.operations.client import OperatorClient


class ClusterSnapshot(NamedTuple):
    fields: dict[str, Any]
    summary: str
    leader_name: str | None = None
    are_replicas_ready: bool = False
    is_job_finished: bool = False


async def fetch_snapshot(client: OperatorClient) -> ClusterSnapshot:
    """A cluster that does not answer is an expected result here, so that error becomes the snapshot."""
    try:
        status = await client.get_status()
    except PadsumError as error:
        return ClusterSnapshot({"error": str(error)}, str(error))
    replication = status.replication
    return ClusterSnapshot(
        _compact_status(status),
        f"{status.saved_round_count} rounds saved, {status.abandoned_round_count} abandoned; {status.waiting_for}",
        format_node_name("coordinator", replication.coordinator_id) if status.is_leader else None,
        status.is_leader
        and all(each.is_voter and each.state in ("leader", "follower") for each in replication.replicas),
        status.is_job_finished,
    )


async def fetch_first_model(client: OperatorClient, scenario: Scenario) -> bytes:
    """Return the latest model of the scenario's first job."""
    numbers = {info.name: info.number for info in await client.list_jobs()}
    name = list_jobs(scenario)[0].name
    if scenario.jobs and name not in numbers:
        raise PadsumError(f"job {name} has not started")
    return (await client.get_model(job_number=numbers.get(name))).model


def _compact_status(status: FederationStatus) -> dict[str, Any]:
    """Return the status with the hospitals grouped by state, which keeps 400 of them to a few lines."""
    ids_by_state: dict[str, list[int]] = {}
    for hospital in status.hospitals:
        ids_by_state.setdefault(hospital.state, []).append(hospital.hospital_id)
    fields: dict[str, Any] = msgspec.to_builtins(status)
    del fields["links"], fields["policy"], fields["federation_name"], fields["scheme"]
    if status.job is not None:
        fields["job"] = {name: fields["job"][name] for name in ("round_count", "spent_costs", "clipped_fraction")}
    return fields | {
        "hospitals": {state: " ".join(map(str, hospital_ids)) for state, hospital_ids in ids_by_state.items()},
        "hospital_problems": {each.hospital_id: each.problem for each in status.hospitals if each.problem},
    }
