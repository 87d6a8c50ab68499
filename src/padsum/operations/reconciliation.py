"""Brings a copy of the authority directory into line with the rosters that the coordinators hold."""

from collections.abc import Collection
from typing import Any

from msgspec.structs import replace

from padsum.operations.addresses import add_former_addresses
from padsum.operations.authority import Authority
from padsum.protocol.operators import OPERATOR_NAME_PREFIX
from padsum.protocol.roster import Roster, SignedRoster, compute_name_digest, find_conflict


def reconcile_rosters(authority: Authority, held_rosters: Collection[SignedRoster]) -> list[str]:
    """Adopt the latest of `held_rosters`, or sign a merge if a majority conflicts with the authority's roster.

    Return the names of the members whose keys, certified by this copy alone, the merge has revoked.
    """
    with authority.open_transaction() as transaction:
        own = authority.read_roster()
        ordered = sorted(held_rosters, key=lambda held: held.roster.version, reverse=True)
        for held in ordered:
            authority.require_own_roster(held)
        forks = [held for held in ordered if find_conflict(own, held)]
        if len(forks) >= (majority := authority.get_coordinator_majority()):
            # One coordinator must not decide the base, since it may replay a roster that the others have refused.
            base = forks[majority - 1]
            keys, removals = base.keys_by_name.values(), base.removals | own.removals
            merged = authority.sign_roster(transaction, merge_rosters(base, own), keys, removals)
            return [name for name, key in own.keys_by_name.items() if merged.keys_by_name.get(name) != key]
        if successors := [held for held in ordered if held not in forks and held.roster.version > own.roster.version]:
            authority.write_roster(transaction, successors[0])
    return []


def _merge_authorities(base: SignedRoster, fork: SignedRoster) -> dict[str, Any]:
    """A rotation that only `fork` has also inherits the keys that the former authority has certified in `base`."""
    if (other := fork.roster).authorities == base.roster.authorities:
        return {}
    inherited_keys = tuple(dict.fromkeys((*other.inherited_keys, *base.statement.keys)))
    return {"authorities": other.authorities, "inherited_keys": inherited_keys, "renewals": other.renewals}


def _merge_counts(base_counts: tuple[int, ...], fork_counts: tuple[int, ...]) -> tuple[int, ...]:
    """Both alternate from the same number, so the longer contains the other. The result ends as `base_counts` does."""
    if len(fork_counts) <= len(base_counts):
        return base_counts
    count = base_counts[-1] if base_counts else fork_counts[0]
    return fork_counts if fork_counts[-1] == count else (*fork_counts, count)


def merge_rosters(base: SignedRoster, fork: SignedRoster) -> Roster:
    """Return a successor of both: `base` with the removals and revocations of `fork`, and without its other changes."""
    kept, other = base.roster, fork.roster
    removed_names = {name for name, _ in fork.removals - base.removals}
    void_keys = [key for name, key in fork.keys_by_name.items() if base.keys_by_name.get(name) != key]
    void_keys += [key for name, key in base.keys_by_name.items() if name in removed_names]
    digests = {*kept.revoked_keys, *other.revoked_keys, *(key.key_digest for key in void_keys)}
    # No record shows a key that a release up to 0.3.0 has replaced.
    unrecorded_names = removed_names - base.keys_by_name.keys()
    digests.update(compute_name_digest(name) for name in unrecorded_names if name.startswith(OPERATOR_NAME_PREFIX))
    serials = {*kept.revoked_etcd_serials, *other.revoked_etcd_serials}
    serials.update(*(key.etcd_serials for key in void_keys))
    # If `base` knows every removal of a coordinator that it lists, it has admitted that one again.
    readmitted_names = {name for name, _ in fork.removals} - removed_names
    coordinator_names = {member.name for member in other.coordinators} | readmitted_names
    if kept.coordinator_counts:
        # Those that `base` has added are missing from `fork` without a removal.
        coordinator_names |= {member.name for member in kept.coordinators if other.find_endpoint(member.name) is None}
    other_endpoints = {(item.role, item.node_id): item for item in other.endpoints}
    endpoints = [
        add_former_addresses(item, other_endpoints.get((item.role, item.node_id), item))
        for item in kept.endpoints
        if item.role != "aggregator" or f"aggregator-{item.node_id}" not in removed_names
    ]
    if other.coordinator_counts:
        endpoints += [
            item for item in other.endpoints if item.role == "coordinator" and not kept.find_endpoint(item.name)
        ]
    return replace(
        kept,
        version=max(kept.version, other.version) + 1,
        hospitals=tuple(member for member in kept.hospitals if member.member_id not in other.removed_ids),
        coordinators=tuple(member for member in kept.coordinators if member.name in coordinator_names),
        next_hospital_id=max(kept.next_hospital_id, other.next_hospital_id),
        cluster_version=max(kept.cluster_version, other.cluster_version),
        revoked_keys=tuple(sorted(digests)),
        revoked_etcd_serials=tuple(sorted(serials)),
        endpoints=tuple(endpoints),
        coordinator_counts=_merge_counts(kept.coordinator_counts, other.coordinator_counts),
        **_merge_authorities(base, fork),
    )
