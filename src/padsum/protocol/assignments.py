"""A plan's commitment to its members' boot nonces and skips, and the part of a plan that only one member receives.

The commitment is the root of a SHA-256 Merkle tree. The plan fixes the tree's depth, and a leaf's index is its
hospital's ID, so a plan has one nonce per hospital. If the leader could choose either, two running copies of a hospital
could both accept the plan. The leaf has the skips too, so that two runs from one memory snapshot need the same links.
"""

from collections.abc import Mapping
from hashlib import sha256
from typing import Any, NamedTuple

import msgspec

from padsum.masking.id_sets import pack_ids
from padsum.masking.layout import Layout
from padsum.protocol.errors import ProtocolError
from padsum.protocol.plan import RoundPlan
from padsum.protocol.signing import encode_canonically

NODE_BYTES = 32
_EMPTY_NODE = bytes(NODE_BYTES)


class MemberAssignment(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """`nonce_proof` has the siblings from the leaf upwards. The member draws no pad for `skipped_ids`."""

    nonce_proof: bytes
    skipped_ids: tuple[int, ...] = ()


class PlannedRound(NamedTuple):
    """`layout` is the scheduler's, with every contributor's skips. `assignments` is by member ID."""

    plan: RoundPlan
    layout: Layout
    assignments: dict[int, MemberAssignment]


def _encode_leaf(boot_nonce: bytes, skipped_ids: tuple[int, ...]) -> bytes:
    return boot_nonce + b"".join(map(encode_canonically, skipped_ids))


def _hash_leaf(leaf: bytes) -> bytes:
    return sha256(b"\0" + leaf).digest()


def _hash_children(left: bytes, right: bytes) -> bytes:
    return sha256(b"\1" + left + right).digest()


def get_tree_depth(layout: Layout) -> int:
    return max(layout.member_ids).bit_length()


def build_nonce_tree(leaves: Mapping[int, bytes], depth: int) -> tuple[bytes, dict[int, bytes]]:
    """Return the root, and each leaf's proof. `leaves` is by leaf index, which is below 2 ** `depth`."""
    levels = [{index: _hash_leaf(leaf) for index, leaf in leaves.items()}]
    for _ in range(depth):
        get_node = levels[-1].get
        levels.append(
            {
                parent: _hash_children(get_node(2 * parent, _EMPTY_NODE), get_node(2 * parent + 1, _EMPTY_NODE))
                for parent in {index >> 1 for index in levels[-1]}
            }
        )
    root, proofs = levels.pop()[0], {0: b""}
    for level in reversed(levels):
        proofs = {index: level.get(index ^ 1, _EMPTY_NODE) + proofs[index >> 1] for index in level}
    return root, proofs


def create_planned_round(layout: Layout, boot_nonces: Mapping[int, bytes], **plan_fields: Any) -> PlannedRound:
    """`boot_nonces` has one value per member of `layout`. `plan_fields` are the other arguments of RoundPlan."""
    leaves = {key: _encode_leaf(nonce, layout.skips.get(key, ())) for key, nonce in boot_nonces.items()}
    root, proofs = build_nonce_tree(leaves, get_tree_depth(layout))
    plan = RoundPlan(
        layout=msgspec.structs.replace(layout, contributor_ids=pack_ids(layout.contributor_ids), skips={}),
        nonce_root=root,
        skip_count=sum(map(len, layout.skips.values())),
        **plan_fields,
    )
    return PlannedRound(
        plan, layout, {key: MemberAssignment(proofs[key], layout.skips.get(key, ())) for key in boot_nonces}
    )


def verify_boot_nonce(
    plan: RoundPlan, hospital_id: int, boot_nonce: bytes, proof: bytes, skipped_ids: tuple[int, ...] = ()
) -> None:
    """Raise ProtocolError unless the hospital is a member, and its leaf has `boot_nonce` and `skipped_ids`."""
    if hospital_id in plan.layout.member_ids and len(proof) == NODE_BYTES * (depth := get_tree_depth(plan.layout)):
        node = _hash_leaf(_encode_leaf(boot_nonce, skipped_ids))
        for height in range(depth):
            sibling = proof[height * NODE_BYTES : (height + 1) * NODE_BYTES]
            node = _hash_children(sibling, node) if hospital_id >> height & 1 else _hash_children(node, sibling)
        if node == plan.nonce_root:
            return
    raise ProtocolError("the plan does not have this process's boot nonce with these skips")
