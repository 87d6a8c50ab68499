"""A hospital's policy checks. They hold against a leader that lies, so they trust no value that it could choose."""

from collections.abc import Mapping, Sequence

from msgspec import UNSET
from msgspec.structs import replace

from padsum.masking.policy import Policy
from padsum.masking.scheme import Groups, Scheme, Skips
from padsum.protocol.aggregate import MAX_VALUE_COUNT
from padsum.protocol.errors import ProtocolError
from padsum.protocol.macs import Authenticator
from padsum.protocol.model import Model
from padsum.protocol.plan import RoundPlan
from padsum.protocol.releases import get_min_release_size
from padsum.protocol.roster import Roster
from padsum.protocol.signing import compute_digest, encode_canonically
from padsum.scheduling.settings import MAX_ROUND_TIMEOUT_S


def check_holder_plan(plan: RoundPlan, policy: Policy, roster: Roster) -> None:
    """Make the checks of every member, which need no model.

    The scheme's constructor checks the rest: duplicate holders, and the stripe count that it derives itself.
    """
    if shortfall := plan.policy.find_shortfall(policy):
        raise ProtocolError(shortfall)
    layout = plan.layout
    if plan.roster_version != roster.version:
        raise ProtocolError(f"the plan's roster_version={plan.roster_version} is not this hospital's {roster.version}")
    if unknown_ids := layout.member_ids - roster.hospital_ids:
        raise ProtocolError(f"hospital_ids={sorted(unknown_ids)} are not in roster version={roster.version}")
    if len(set(layout.contributor_ids)) != len(layout.contributor_ids):
        raise ProtocolError(f"contributor_ids={layout.contributor_ids} contains a duplicate")
    if len(layout.contributor_ids) < plan.policy.min_participants:
        raise ProtocolError(
            f"contributor_count={len(layout.contributor_ids)} is below min_participants={plan.policy.min_participants}"
        )
    if not 0 < plan.timeout_s <= MAX_ROUND_TIMEOUT_S:
        raise ProtocolError(f"timeout_s={plan.timeout_s} is not between 0 and {MAX_ROUND_TIMEOUT_S}")
    if not 1 <= plan.task.length <= MAX_VALUE_COUNT or plan.task.bound < 1:
        raise ProtocolError(
            f"the task's length={plan.task.length} is not between 1 and {MAX_VALUE_COUNT}, "
            f"or its bound={plan.task.bound} is not positive"
        )


def check_contributor_plan(plan: RoundPlan, roster: Roster, model: Model) -> None:
    """Make the further checks of a hospital that has the job's model. No update is masked without them."""
    cohort_ids = roster.hospital_ids if model.cohort_ids is None else roster.hospital_ids & model.cohort_ids
    if outsider_ids := set(plan.layout.contributor_ids) - cohort_ids:
        raise ProtocolError(f"contributor_ids={sorted(outsider_ids)} are not in the job's signed cohort")
    if plan.model_digest != model.digest or plan.task.widen() != model.task:
        raise ProtocolError(
            f"the plan's model_digest={plan.model_digest.hex()[:16]} or task is not this hospital's current one"
        )
    # Each hospital would derive a step from the model that it has at the time of masking, which the leader can change.
    if not plan.encoding:
        raise ProtocolError("the plan has no encoding")
    repeat = model.repeated_release if (is_release := model.is_release(plan.encoding)) else None
    if plan.site_count != (site_count := repeat.site_count if repeat else len(cohort_ids) if is_release else UNSET):
        raise ProtocolError(f"the plan's site_count={plan.site_count} is not this hospital's {site_count}")
    if site_count and plan.policy.min_participants < get_min_release_size(site_count, plan.policy.collusion_threshold):
        raise ProtocolError(
            f"min_participants={plan.policy.min_participants} is too low for a release with site_count={site_count}"
        )
    if repeat is None:
        return
    if shortfall := plan.policy.find_shortfall(replace(repeat.policy, min_participants=len(repeat.participant_ids))):
        raise ProtocolError(f"in a repeated release, {shortfall}")
    if set(plan.layout.contributor_ids) != set(repeat.participant_ids):
        raise ProtocolError("contributor_ids is not the list of the repeated release")


def check_list(participant_ids: tuple[int, ...], groups: Groups, plan: RoundPlan, scheme: Scheme, skips: Skips) -> None:
    """`skips` come from authentic manifests, so those of honest contributors are the ones that they really made."""
    if list(participant_ids) != sorted(set(participant_ids)):
        raise ProtocolError("participant_ids is not sorted and distinct")
    if len(participant_ids) < plan.policy.min_participants:
        raise ProtocolError(
            f"participant_count={len(participant_ids)} is below min_participants={plan.policy.min_participants}"
        )
    if unknown_ids := set(participant_ids) - skips.keys():
        raise ProtocolError(f"hospital_ids={sorted(unknown_ids)} are listed without an authentic manifest")
    scheme.check_participants({sender_id: skips[sender_id] for sender_id in participant_ids}, groups)


def compute_list_digest(participant_ids: Sequence[int], upload_ids: Mapping[int, bytes]) -> bytes:
    """Holders confirm one upload of each listed hospital, even if two runs from a snapshot have sent one each."""
    listed_ids = [upload_ids.get(key, b"") for key in participant_ids]
    return compute_digest(encode_canonically((participant_ids, listed_ids) if any(listed_ids) else participant_ids))


def verify_confirmations(
    macs: Mapping[int, bytes],
    participant_ids: Sequence[int],
    list_digest: bytes,
    plan: RoundPlan,
    authenticator: Authenticator,
) -> tuple[int, ...]:
    """Return the members with a valid MAC on the list. Only one list can have a quorum of them."""
    if outsider_ids := macs.keys() - set(plan.layout.holder_ids) - plan.get_recording_ids(participant_ids):
        raise ProtocolError(f"confirmer_ids={sorted(outsider_ids)} are not holders")
    if len(macs) < plan.confirmation_threshold:
        raise ProtocolError(
            f"confirmation_count={len(macs)} is below confirmation_threshold={plan.confirmation_threshold}"
        )
    # A site that only records a release has no manifests.
    digests = dict.fromkeys(macs, compute_list_digest(participant_ids, {}))
    digests |= dict.fromkeys(plan.layout.holder_ids, list_digest)
    return tuple(key for key, mac in macs.items() if authenticator.is_authentic("list", key, digests[key], mac))
