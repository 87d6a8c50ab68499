"""Asks the nodes which cluster version they can read, and raises the committed one."""

import asyncio
import contextlib
from collections.abc import Iterable, Mapping

import msgspec
from msgspec.structs import replace

from padsum.compatibility import CLUSTER_VERSION
from padsum.config.endpoints import get_key_shards
from padsum.config.federation import Federation
from padsum.config.keys import KeyShard
from padsum.config.nodes import OperatorConfig
from padsum.coordinator.requests import GetClusterVersions, JobInfo
from padsum.errors import PadsumError
from padsum.formatting import format_ids, format_names
from padsum.keys.wire import HEALTH_PATH, KeyServerHealth
from padsum.legacy.roster import derive_hub_ids
from padsum.operations.authority import Authority
from padsum.operations.client import OperatorClient, find_leader_status
from padsum.operations.rosters import call_key_server
from padsum.protocol.roster import Roster, SignedRoster

MAX_NAMED_COUNT = 20


async def fetch_versions(config: OperatorConfig) -> tuple[int, dict[str, int | None]]:
    """Return the cluster's version, and by node the highest that it can read, or None if nobody has heard from it."""

    async def ask_key_server(shard: KeyShard) -> dict[str, int]:
        with contextlib.suppress(PadsumError, msgspec.DecodeError):
            health = msgspec.json.decode(
                await call_key_server(config, shard.address, HEALTH_PATH), type=KeyServerHealth
            )
            return {f"key-server-{shard.key_server_id}": health.cluster_version}
        return {}

    async with OperatorClient(config) as client:
        leader = find_leader_status(await client.get_replica_statuses())
        coordinator_replies = await client.call_all(GetClusterVersions(), dict[str, int])
        shards = get_key_shards(config.key_shards, (signed_roster := client.signed_roster).roster)
        replies = [*coordinator_replies.values(), *await asyncio.gather(*map(ask_key_server, shards))]
    roster, removed_names = signed_roster.roster, dict(signed_roster.removals)
    names = [member.name for member in roster.coordinators]
    names += [f"aggregator-{key}" for key in sorted(roster.aggregator_ids)]
    names += [name for shard in shards if (name := f"key-server-{shard.key_server_id}") not in removed_names]
    names += [f"hospital-{key}" for key in sorted(roster.hospital_ids)]
    versions = {name: max((reply[name] for reply in replies if name in reply), default=None) for name in names}
    # Only the leader gets a hospital's current report, which is lower than an earlier one if its disk was restored.
    current_versions = coordinator_replies.get(leader.coordinator_id, {}) if leader else {}
    return roster.cluster_version, {name: current_versions.get(name, versions[name]) for name in names}


def check_readiness(versions: Mapping[str, int | None], min_participants: int, *, leaves_hospitals: bool) -> None:
    """Raise PadsumError unless every server can read CLUSTER_VERSION, and every hospital or at least enough of them."""
    late_names = [name for name, version in versions.items() if (version or 0) < CLUSTER_VERSION]
    server_names = [name for name in late_names if not name.startswith("hospital-")]
    ready_count = sum(name.startswith("hospital-") for name in versions) - len(late_names)
    if server_names:
        late_names, advice = server_names, "upgrade and start them"
    elif ready_count < min_participants:
        advice = f"only {ready_count} hospitals would remain, below min_participants={min_participants}"
    elif leaves_hospitals:
        return
    else:
        advice = "wait for them, or pass --leave-behind to run rounds without them until they upgrade"
    if late_names:
        raise PadsumError(
            f"{format_names(late_names, len(late_names), MAX_NAMED_COUNT)} have not reported "
            f"cluster_version={CLUSTER_VERSION}, so nothing was changed: {advice}"
        )


def check_remaining_hospitals(
    versions: Mapping[str, int | None], roster: Roster, federation: Federation, jobs: Iterable[JobInfo]
) -> None:
    """Raise PadsumError if the hospitals that are left behind take away the hubs or a cohort that rounds need."""
    policy, hub_count = federation.get_policy(), federation.key.hub_count
    late_ids = {key for key in roster.hospital_ids if (versions.get(f"hospital-{key}") or 0) < CLUSTER_VERSION}

    def check_group(member_ids: Iterable[int], min_count: int, description: str, alternative: str) -> None:
        group_ids = set(member_ids) & roster.hospital_ids
        if group_ids & late_ids and (count := len(group_ids - late_ids)) < min_count:
            raise PadsumError(
                f"without {format_ids('hospital', group_ids & late_ids, MAX_NAMED_COUNT)}, only {count} {description} "
                f"would remain, and a round needs {min_count}, so nothing was changed: upgrade them, or {alternative}"
            )

    if hub_count is not None:
        hub_ids = roster.hub_ids or derive_hub_ids(roster.hospital_ids, hub_count, policy.collusion_threshold)
        check_group(hub_ids, policy.collusion_threshold + 1, "hubs", "remove them from the roster")
    for job in jobs:
        if job.is_unfinished and job.hospital_ids is not None:
            check_group(job.hospital_ids, policy.min_participants, f"hospitals of job {job.number}", "stop that job")


def raise_version(authority: Authority) -> SignedRoster:
    with authority.open_transaction() as transaction:
        roster = authority.read_roster().roster
        return authority.sign_next_roster(transaction, replace(roster, cluster_version=CLUSTER_VERSION))
