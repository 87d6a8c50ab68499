"""Roster changes, made where the authority's keys are."""

from msgspec.structs import replace

from padsum.config.federation import MAX_HOSPITAL_COUNT, HospitalSpec
from padsum.config.nodes import HospitalConfig
from padsum.errors import ConfigError
from padsum.operations.authority import Authority
from padsum.operations.provision import build_hospital_member, create_node_keys, write_hospital_bundle
from padsum.protocol.roster import Member, Roster
from padsum.storage import lock_directory


def add_hospital(authority: Authority, spec: HospitalSpec) -> HospitalConfig:
    """Sign a roster with one more hospital, and write its bundle beside the authority's directory."""
    with lock_directory(authority.directory):
        roster = authority.read_roster().roster
        hospital_id = roster.next_hospital_id
        if hospital_id >= MAX_HOSPITAL_COUNT:
            raise ConfigError(f"hospital_id={hospital_id} is above the limit of {MAX_HOSPITAL_COUNT - 1}")
        bundle_directory = authority.directory.parent / f"hospital-{hospital_id}"
        if bundle_directory.exists():
            raise ConfigError(f"{bundle_directory} exists although the roster lacks it; move it away")
        keys = create_node_keys(spec.request)
        member = build_hospital_member(hospital_id, spec, keys, roster.hospitals)
        authority.federation.get_key_settings(hospital_id, spec)
        # The roster is durable before the certificate exists, so that no ID is ever certified for two sites.
        signed_roster = authority.publish_roster(
            replace(
                roster,
                version=roster.version + 1,
                hospitals=(*roster.hospitals, member),
                next_hospital_id=hospital_id + 1,
            )
        )
        return write_hospital_bundle(authority, signed_roster, hospital_id, spec, keys)


def remove_hospital(authority: Authority, reference: str) -> Member:
    """Sign a roster without the hospital that `reference` names: by ID, as "hospital-ID", or by its name."""
    with lock_directory(authority.directory):
        roster = authority.read_roster().roster
        member = _find_hospital(roster, reference)
        hospitals = tuple(other for other in roster.hospitals if other != member)
        authority.publish_roster(replace(roster, version=roster.version + 1, hospitals=hospitals))
        return member


def _find_hospital(roster: Roster, reference: str) -> Member:
    matches = [
        member
        for member in roster.hospitals
        if reference.casefold() in (str(member.member_id), f"hospital-{member.member_id}", member.name.casefold())
    ]
    if not matches:
        raise ConfigError(f"hospital={reference!r} is not in roster version={roster.version}")
    if len(matches) > 1:
        raise ConfigError(f"hospital={reference!r} matches the IDs {[member.member_id for member in matches]}")
    return matches[0]
