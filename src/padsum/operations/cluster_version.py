"""Asks the nodes which cluster version they can read, and raises the committed one."""

import asyncio
import contextlib
from collections.abc import Mapping

import msgspec
from msgspec.structs import replace

from padsum.compatibility import CLUSTER_VERSION
from padsum.config.endpoints import get_key_shards
from padsum.config.keys import KeyShard
from padsum.config.nodes import OperatorConfig
from padsum.coordinator.requests import GetClusterVersions
from padsum.errors import PadsumError
from padsum.formatting import format_names
from padsum.keys.wire import HEALTH_PATH, KeyServerHealth
from padsum.operations.authority import Authority
from padsum.operations.client import OperatorClient
from padsum.operations.rosters import call_key_server
from padsum.protocol.roster import SignedRoster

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
        await client.get_replica_statuses()
        replies = list((await client.call_all(GetClusterVersions(), dict[str, int])).values())
        shards = get_key_shards(config.key_shards, (signed_roster := client.signed_roster).roster)
        replies += await asyncio.gather(*map(ask_key_server, shards))
    roster, removed_names = signed_roster.roster, dict(signed_roster.removals)
    names = [member.name for member in roster.coordinators]
    names += [f"aggregator-{key}" for key in sorted(roster.aggregator_ids)]
    names += [name for shard in shards if (name := f"key-server-{shard.key_server_id}") not in removed_names]
    names += [f"hospital-{key}" for key in sorted(roster.hospital_ids)]
    # There is no downgrade, so the highest report is the latest.
    versions = {name: max((reply[name] for reply in replies if name in reply), default=None) for name in names}
    return roster.cluster_version, versions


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


def raise_version(authority: Authority) -> SignedRoster:
    with authority.open_transaction() as transaction:
        roster = authority.read_roster().roster
        return authority.sign_next_roster(transaction, replace(roster, cluster_version=CLUSTER_VERSION))
