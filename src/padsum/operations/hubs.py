"""Which hospitals the authority lists as hubs (journal/decisions/hubs-in-the-roster.md)."""

from collections.abc import Callable, Set
from typing import NamedTuple

from padsum.config.federation import Federation
from padsum.config.keys import list_provisioned_hubs


class HubChoice(NamedTuple):
    """`excluded_ids` are the members that can take part in no round, because key devices lack links to the hubs."""

    hub_ids: tuple[int, ...] | None
    excluded_ids: Set[int] = frozenset()


def choose_hubs(federation: Federation, member_ids: Set[int], has_device: Callable[[int], bool]) -> HubChoice:
    """Replace removed hubs only once no round could run without that, since a hub needs more bandwidth.

    The replacements are the next members, because the planner expects the hubs at the lowest IDs.
    """
    hub_count, policy = federation.key.hub_count, federation.get_policy()
    provisioned_ids = list_provisioned_hubs(member_ids, hub_count)
    if provisioned_ids is None or len(provisioned_ids) > policy.collusion_threshold:
        return HubChoice(provisioned_ids)
    unlinked_ids = set(filter(has_device, member_ids - set(provisioned_ids)))
    hub_ids = tuple(member_id for member_id in sorted(member_ids)[:hub_count] if member_id not in unlinked_ids)
    can_run = len(hub_ids) > policy.collusion_threshold and len(member_ids - unlinked_ids) >= policy.min_participants
    return HubChoice(hub_ids, member_ids if unlinked_ids and not can_run else unlinked_ids)
