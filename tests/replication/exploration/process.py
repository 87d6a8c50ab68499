"""A ReplicaMachine as an immutable value. Equal states are one object, and each transition is computed once."""

import copy
import math
from functools import cache

from msgspec import Struct
from msgspec.structs import replace

from padsum.replication.machine import effects
from padsum.replication.machine.context import Context
from padsum.replication.machine.handover import Handover
from padsum.replication.machine.leader import LeaderRole
from padsum.replication.machine.proposer import Proposer
from padsum.replication.machine.replica import ReplicaMachine
from padsum.replication.messages import EntrySummary
from padsum.replication.records import LogPosition

REPLICA_IDS = (0, 1, 2)
_MUTABLE_TYPES = (ReplicaMachine, Context, LeaderRole, Handover, Proposer)
_machines_by_state = {}


class Entry(Struct, frozen=True):
    """The hash lists all entries so far. Each has a kind (Witnessed, Recovery, Term, Voters, Count), and a version.

    `work` and `recovery` are the latest entry of the kinds W and R, and the latest of the kind R.
    """

    index: int
    previous_hash: str
    entry_hash: str
    excluded_ids: tuple
    version: int
    work: EntrySummary = EntrySummary()
    recovery: EntrySummary = EntrySummary()
    saved_version: int = 0
    replica_counts: tuple = (len(REPLICA_IDS),)

    @property
    def is_work(self):
        return self.work.position.index == self.index


NO_ENTRY = Entry(0, "", "", (), 0)


def clear_caches():
    _machines_by_state.clear()
    run_machine.cache_clear()


def create_machine(replica_id, start_count):
    return _intern_machine(ReplicaMachine(replica_id, frozenset(REPLICA_IDS), f"{replica_id}.{start_count}"))


@cache
def run_machine(machine, observation, log, event):
    """Return the machine and the effects after the call `event`, which is (function, *arguments) or (), and a poll."""
    machine = _copy_object(machine, {})
    if event:
        event[0](machine, *event[1:])
    output = machine.poll(observation, 0.0)
    for effect in list(output):
        if isinstance(effect, effects.ControlEntry) and machine.leader is not None:
            match effect:
                case effects.ProposeVoters(excluded_ids):
                    propose_entry(machine, log, "V", excluded_ids)
                case effects.ProposeReplicas(replica_counts):
                    propose_entry(machine, log, "C", replica_counts=replica_counts)
                case effects.ProposeFirstEntry(recovery):
                    propose_entry(machine, log, "R" if recovery else "T", () if recovery else None)
            output += machine.poll(observation, 0.0)
    return _intern_machine(machine), output


def propose_entry(machine, log, kind, excluded_ids=None, wall_time=0, replica_counts=None):
    leader, own = machine.leader, machine.view.own
    records = [*log[: leader.head.index], *(record for record, _ in leader._unstored + leader._pending)]
    parent = records[-1].entry if records else NO_ENTRY
    version = own.generation.id_floor if kind == "R" else parent.version + (kind == "W")
    wall_time = own.generation.min_wall_time if kind == "R" else wall_time
    # Ballots repeat once a majority has lost writes, so the label has the leader's process too.
    label = f"{own.generation_number}.{leader.term}.{leader._sequence + 1}@{own.incarnation[0]}{kind}={version}/"
    position = LogPosition(parent.index + 1, parent.entry_hash + label)
    entry_summary = EntrySummary(position, leader.term, version, wall_time)
    entry = replace(
        parent,
        index=position.index,
        previous_hash=parent.entry_hash,
        entry_hash=position.entry_hash,
        excluded_ids=parent.excluded_ids if excluded_ids is None else excluded_ids,
        version=version,
        replica_counts=replica_counts or parent.replica_counts,
        work=entry_summary if kind in "WR" else parent.work,
        recovery=entry_summary if kind == "R" else parent.recovery,
        saved_version=version if kind == "W" else parent.saved_version,
    )
    leader.propose_entry(entry, (), own.local.committed.index)


def start_handover(machine, successor_id):
    machine.leader.handover.start(successor_id, 0.0)


def list_timers(machine):
    """Return (name, duration) pairs. The clock stays at 0, so timers expire only through `expire_timers`."""
    conditions = [(name, duration_s) for name, (start, duration_s) in machine.context.conditions.items() if start == 0]
    return [*machine.context.timers.items(), *conditions]


def expire_timers(machine, names):
    for name in names:
        if machine.context.timers.pop(name, None) is None:
            machine.context.conditions[name] = -math.inf, 0.0


def _copy_object(value, copies):
    if isinstance(value, _MUTABLE_TYPES):
        if id(value) not in copies:
            copies[id(value)] = clone = object.__new__(type(value))
            clone.__dict__ = {name: _copy_object(item, copies) for name, item in vars(value).items()}
        return copies[id(value)]
    return copy.copy(value) if isinstance(value, dict | list) else value


def _freeze_object(value):
    if isinstance(value, _MUTABLE_TYPES):
        return tuple([_freeze_object(item) for name, item in vars(value).items() if name != "_context"])
    if isinstance(value, dict):
        return frozenset(value.items()) if value else None
    return tuple(value) if isinstance(value, list) else value


def _intern_machine(machine):
    return _machines_by_state.setdefault(_freeze_object(machine), machine)
