"""What a reader does with the fields of a later release."""

import msgspec
import pytest
from msgspec import inspect
from msgspec.structs import replace

from padsum.compatibility import CLUSTER_VERSION
from padsum.config.federation import Federation
from padsum.learning.signed_job import JobDescription, JobStatement
from padsum.operations import membership
from padsum.operations.authority import load_authority
from padsum.operations.provision import provision_federation
from padsum.protocol.errors import ProtocolError
from padsum.protocol.log import Body, Entry, LogState
from padsum.protocol.messages import CoordinatorMessage, HospitalMessage, decode_hospital_message, encode_message
from padsum.protocol.roster import RosterStatement, check_successor, sign_roster

# Reports on key, budget and punctuality, from which a reader only plans or warns.
ADVISORY_TYPE_NAMES = {"BudgetReport", "BufferDemand", "BufferDemands", "DrawSummary", "JobStanding", "KeyProblem"}


def collect_structs(type_info, structs):
    if isinstance(type_info, inspect.StructType):
        if structs.setdefault(type_info.cls.__name__, type_info) is not type_info:
            return
        children = [field.type for field in type_info.fields]
    else:
        children = [getattr(type_info, name, None) for name in ("type", "item_type", "key_type", "value_type")]
        children += [*getattr(type_info, "types", ()), *getattr(type_info, "item_types", ())]
    for child in filter(None, children):
        collect_structs(child, structs)


def test_consent_privacy_membership_and_log_state_ignore_no_field():
    roots, structs = [Entry, Body, LogState, RosterStatement, JobStatement, JobDescription], {}
    for type_info in inspect.multi_type_info([*roots, HospitalMessage, CoordinatorMessage]):
        collect_structs(type_info, structs)
    assert {"JobSpec", "Layout", "Upload"} <= structs.keys()
    assert {name for name, item in structs.items() if not item.forbid_unknown_fields} <= ADVISORY_TYPE_NAMES


def test_message_keeps_advisory_values_and_refuses_another_field():
    fields = {"type": "Heartbeat", "is_receiving": False, "advisory": {"b": 1.5, "a": "text", "c": True, "d": 2}}
    assert encode_message(decode_hospital_message(encode_message(fields))) == encode_message(fields)
    with pytest.raises(ProtocolError, match="unknown field `load`"):
        decode_hospital_message(encode_message(fields | {"load": 1}))


def test_authority_keeps_advisory_values_and_the_cluster_version_never_falls(tmp_path):
    provision_federation(Federation(hospital_count=12), tmp_path)
    with (authority := load_authority(tmp_path)).open_transaction() as transaction:
        held = authority.sign_next_roster(transaction, replace(authority.read_roster().roster, advisory={"a": 1}))
    membership.remove_member(authority, "3")
    roster = authority.read_roster().roster
    assert (roster.advisory, roster.cluster_version) == ({"a": 1}, CLUSTER_VERSION)

    lowered = sign_roster(replace(roster, cluster_version=CLUSTER_VERSION - 1), authority.signer)
    with pytest.raises(ProtocolError, match="lacks cluster_version"):
        check_successor(held, lowered, authority.root_public_key)
    with pytest.raises((ValueError, msgspec.ValidationError), match="needs a later padsum"):
        sign_roster(replace(roster, cluster_version=CLUSTER_VERSION + 1), authority.signer)
