"""Each bug is an edit of the product's source. Random seeds with the named kinds of fault must expose it."""

import inspect
import pkgutil
import textwrap
from typing import NamedTuple

import pytest

from tests.simulation.federation import Simulation
from tests.simulation.loop import ViolationError

MAX_SEED_COUNT = 80
ROUND = "protocol.hospital.round.HospitalRound"
OPEN_ROUND = "protocol.leader.collection.OpenRound"
HOSPITAL = "protocol.hospital.machine.Hospital"


class Bug(NamedTuple):
    """`edits` are (function, old text, new text)."""

    promise: str
    fault_kinds: tuple
    edits: list


BUGS = {
    "pads_zeroed_before_masking": Bug(
        "P1",
        (),
        [(f"{ROUND}.mask_update", "tags = self._coder", "_zero_symbols(pad_symbols); tags = self._coder")],
    ),
    "update_kept_after_masking": Bug(
        "P1",
        (),
        [("protocol.hospital.updates.Updates.take_update", "self._pending.pop(", "self._pending.get(")],
    ),
    "response_without_a_missing_pad": Bug(
        "P1",
        ("key_server_restart", "connection_resets"),
        [
            (
                f"{ROUND}._find_sender_ids",
                "sender_ids if available_ids.issuperset(sender_ids)",
                "tuple(key for key in sender_ids if key in self._held_pads) if True",
            )
        ],
    ),
    "no_expiry_check_after_the_arithmetic": Bug(
        "P2", ("arithmetic_pause",), [(f"{ROUND}.mask_update", "check_expiry(ordered_pads, used_at)", "pass")]
    ),
    "pads_kept_after_an_abandoned_round": Bug(
        "P2", ("coordinator_crash",), [(f"{ROUND}.end", "*self._destroy_secrets(), ", "")]
    ),
    "response_consumes_a_used_key": Bug(
        "P2",
        (),
        [
            (
                f"{ROUND}.compute_response",
                "[self._held_symbols[sender_id] for sender_id in sender_ids]",
                "[self._held_symbols[sender_id] for sender_id in sender_ids + sender_ids[:1]]",
            )
        ],
    ),
    "commit_without_a_majority": Bug(
        "P3",
        ("partition", "slow_machine"),
        [
            (
                "replication.machine.leader._get_quorum_value",
                "[-view.majority]",
                "[-1]",
            )
        ],
    ),
    "restarted_replica_trusts_its_disk": Bug(
        "P3",
        ("stale_majority",),
        [
            ("replication.machine.recovery.has_complete_log", "sum(not report.is_trusted for report in present)", "0"),
            ("coordinator.witnesses.Witnesses.observe_entry", "get_monotonic_time(), entry", "0.0, None"),
        ],
    ),
    "welcome_without_the_rounds_of_this_term": Bug(
        "P3",
        ("hospital_crash",),
        [("protocol.leader.sessions.Sessions.build_welcome", "version=state.version,", "version=state.checkpoint,")],
    ),
    "version_shown_after_a_restart": Bug(
        "P4",
        ("hospital_crash",),
        [("protocol.hospital.versions.Versions.handle_welcome", "was_confirmed and is_saved_round", "is_saved_round")],
    ),
    "version_confirmed_without_a_fence": Bug(
        "P4", ("deposed_leader",), [("protocol.leader.machine.Leader.handle_hello", "if hello.is_confirmed", "if True")]
    ),
    "field_too_small_for_the_sum": Bug(
        "P5",
        (),
        [
            ("masking.segments.choose_vector_format", "task.bound * contributor_count", "task.bound * 3"),
            ("masking.checksum.ChecksumContext.verify_sum", "if not np.array_equal(", "if False and np.array_equal("),
        ],
    ),
    "minimum_list_size_off_by_one": Bug(
        "P6",
        ("hospital_crash", "hospital_pause"),
        [
            (f"{OPEN_ROUND}.poll", ">= self.plan.policy.min_participants", ">= self.plan.policy.min_participants - 1"),
            (
                "protocol.leader.summation.Summation.close_round",
                "policy.min_participants",
                "policy.min_participants - 1",
            ),
            ("protocol.hospital.checks.check_list", "< plan.policy.min_participants", "< 9"),
        ],
    ),
    "local_randomness_replaces_missing_key": Bug(
        "P7",
        ("key_outage", "key_server_restart"),
        [
            (
                f"{HOSPITAL}.handle_pads",
                "self._upload_update(round_, pads)",
                "self._upload_update(round_, {key: pads.get(key) or Pad(bytes(16), "
                "bytearray(np.random.default_rng(key).bytes(request.size_bytes)), math.inf) "
                "for key in request.peer_ids})",
            )
        ],
    ),
    "skips_beyond_the_limit": Bug(
        "P7",
        ("key_outage", "key_server_restart"),
        [("masking.striped.StripedScheme._check_skips", "> self.skip_limit", "> self.skip_limit + 1")],
    ),
    "skipped_round_ids_not_announced": Bug(
        "progress",
        ("majority_crash",),
        [("protocol.leader.machine.Leader._end_round", "self._welcome(hospital_id)", "pass")],
    ),
}


def edit_function(monkeypatch, name, old_text, new_text):
    """Replace the function's code object, which also reaches the modules that have imported it by name."""
    function = pkgutil.resolve_name(f"padsum.{name}")
    source = textwrap.dedent(inspect.getsource(function))
    assert source.count(old_text) == 1, f"{name} must contain old_text={old_text!r} once"
    namespace = dict(function.__globals__)
    exec(source.replace(old_text, new_text), namespace)
    monkeypatch.setattr(function, "__code__", namespace[function.__name__].__code__)


@pytest.mark.parametrize("name", BUGS)
def test_simulation_catches_planted_bug(monkeypatch, name):
    bug, violations = BUGS[name], []
    for edit in bug.edits:
        edit_function(monkeypatch, *edit)
    for seed in range(MAX_SEED_COUNT):
        try:
            Simulation(seed, fault_kinds=bug.fault_kinds).run()
        except ViolationError as violation:
            violations.append(f"seed {seed}: {violation}")
            if violation.promise == bug.promise:
                print(name, violations[-1])
                return
    pytest.fail(f"no seed violates {bug.promise}; other violations: {violations[:5]}")
