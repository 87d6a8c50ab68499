"""Visits every state that a World can reach within a bound.

Faults can follow any step. Timers expire, stopped processes start and delays end whenever no step is possible.
"""

import copy
import itertools
import math
from collections import deque

from msgspec import Struct
from msgspec.structs import astuple

from tests.replication.exploration.process import list_timers
from tests.replication.exploration.world import InvariantError, World

# While no report changes, the timers up to each of these durations expire in turn.
TIMER_DURATIONS_S = (0.1, 1.0, 2.0, 10.0, math.inf)
# Elections can repeat for as long as a delay lasts, so it ends after this many timer steps. Without one, they must end.
MAX_DELAYED_TICK_COUNT = 12
MAX_TICK_COUNT = 100
FAULT_KINDS = ("crash", "old_disk", "etcd", "delay", "partition", "full_disk", "timeout", "force", "handover")
# With these, any number of disks may be old, and an operator follows the advice of the status.
DISASTER_KINDS = ("spare_disk", "crash", "force")


class Bound(Struct, frozen=True):
    fault_count: int = 1
    fault_kinds: tuple = FAULT_KINDS
    # Witnessed entries, besides those that the machines propose themselves.
    entry_count: int = 1
    # Which steps are tried in every order: "none", "operations" (all but reports) or "all". Delays reorder the rest.
    unordered: str = "none"


class Run(World):
    """Each of `delayed` blocks its actor until it runs. `cuts` are pairs of replicas that cannot reach each other."""

    fault_count: int = 0
    entry_count: int = 0
    delayed: tuple = ()
    cuts: frozenset = frozenset()
    idle_tick_count: int = 0
    # How many more forced recoveries the logs may need, once all replicas run.
    recovery_count: int = 0

    def list_steps(self):
        actors = [action[:3] for action in self.delayed]
        for action in self.list_actions():
            is_cut = action[1:3] in self.cuts and action[0] is not World.fail_operation
            if action[:3] not in actors and not is_cut:
                yield action

    def list_faults(self, kinds, steps):
        if "delay" in kinds:
            yield from ((Run.delay_action, step) for step in steps if step[0] is not World.fail_operation)
        if "force" in kinds:
            yield (World.force_recovery,)
        if "cancel" in kinds:
            yield World.change_roster, 3 if self.target_count == 5 else 5
        if "partition" in kinds:
            yield from ((Run.cut_links, *pair) for pair in itertools.combinations(self.replica_ids, 2))
            yield from ((Run.cut_links, key, *self.replica_ids) for key in self.replica_ids)
        for key, node in enumerate(self.nodes):
            yield from self._list_old_disks(key, kinds)
            if "spare_disk" in kinds:
                disks = sorted((disk for owner_id, disk in self.spare_disks if owner_id in (key, None)), key=str)
                yield from ((World.swap_disk, key, "disk", disk) for disk in disks)
            if node.machine is None:
                continue
            if "damaged_blob" in kinds:
                entries = [record.entry for record in node.log[node.commit_index :] if record.entry.is_work]
                yield from ((World.damage_blob, key, "disk", entry.entry_hash) for entry in entries)
            if "crash" in kinds:
                yield from ((Run.crash_process, key), (Run.start_process, key))
            if "etcd" in kinds and node.etcd is not None:
                yield World.kill_etcd, key
            if "etcd" in kinds and node.machine.context.operations.get("etcd"):
                yield World.fail_operation, key, "etcd"
            if "handover" in kinds and node.machine.leader and node.machine.leader.is_ready:
                yield from ((World.hand_over, key, other) for other in self.replica_ids if other != key)
            if "full_disk" in kinds and node.is_writable:
                yield Run.fill_disk, key
            if "timeout" in kinds:
                yield from ((World.expire_timers, key, (name,)) for name, _ in list_timers(node.machine))

    def list_repairs(self):
        yield from ((Run.end_delay, action) for action in self.delayed)
        if self.cuts:
            yield Run.cut_links, None
        for key, node in enumerate(self.nodes):
            if node.machine is None:
                yield Run.start_process, key

    def list_requests(self):
        for key, node in enumerate(self.nodes if self.entry_count else ()):
            if node.machine and node.machine.leader and node.machine.leader.is_ready and not self._find_missing(node):
                yield Run.request_commit, key

    def request_commit(self, key):
        self.entry_count -= 1
        self.propose_entry(key)

    def follow_advice(self):
        self.recovery_count -= 1
        self.force_recovery()

    def delay_action(self, action):
        self.delayed += (action,)

    def end_delay(self, action):
        """A message or an etcd request still arrives after its sender has given up or crashed."""
        self.delayed = tuple(item for item in self.delayed if item != action)
        if action[0] in (
            World.deliver_report,
            World.deliver_append,
            World.run_transaction,
            World.set_writable,
            World.connect_witnesses,
        ):
            action[0](self, *action[1:])

    def fill_disk(self, key):
        self.set_writable(key, "disk", False)
        self.delay_action((World.set_writable, key, "disk", True))

    def cut_links(self, key, *peer_ids):
        self.cuts = frozenset(pair for item in peer_ids if item != key for pair in ((key, item), (item, key)))

    def advance_time(self):
        duration_s = TIMER_DURATIONS_S[self.idle_tick_count]
        self.idle_tick_count += 1
        timers = [list_timers(node.machine) if node.machine else () for node in self.nodes]
        for key in self.replica_ids:
            if names := tuple(name for name, timer_s in timers[key] if timer_s <= duration_s):
                self.expire_timers(key, names)
        silent_pairs = self.cuts | {action[1:3] for action in self.delayed if action[0] is World.deliver_report}
        for key, sender_id in sorted(silent_pairs) if duration_s >= 2.0 else ():
            self.deliver_report(key, sender_id, None)

    def run_action(self, action):
        """Return the next state."""
        successor = copy.copy(self)
        action[0](successor, *action[1:])
        if successor._get_visible_state() != self._get_visible_state():
            successor.idle_tick_count = 0
        return successor

    def run_until(self, condition=lambda _: False):
        """Return the first state in the fixed order that meets `condition`, or the last."""
        run = self
        while not condition(run):
            if (step := next(run.list_steps(), None)) is None and run.idle_tick_count == len(TIMER_DURATIONS_S):
                break
            run = run.run_action(step or (Run.advance_time,))
        run.idle_tick_count = 0
        return run

    def run_until_idle(self):
        return self.run_until(lambda run: next(run.list_steps(), None) is None)

    def _get_visible_state(self):
        return [node.machine and node.machine.view.reports for node in self.nodes], self.delayed, self.cuts

    def _list_old_disks(self, key, kinds):
        """At most a minority at a time has lost writes. Such a disk has any prefix of its log, or is empty."""
        others = self.nodes[:key] + self.nodes[key + 1 :]
        loss_count = sum(bool(node.has_lost_writes or node.missed_generation) for node in others)
        if "old_disk" in kinds and (not loss_count or loss_count < self.max_loss_count):
            yield from ((Run.start_process, key, count) for count in range(len(self.nodes[key].stored_log) + 1))


def explore_states(start, bound):
    """Return the number of states. Raise InvariantError with the actions that lead to a violation."""
    start.fault_count, start.entry_count = bound.fault_count, bound.entry_count
    # States are kept as 64-bit hashes. Among 10**7 of them, a collision has a probability of 10**-5.
    visited_hashes, queue = set(), deque([(start, None, 0)])
    while queue:
        run, trace, tick_count = queue.popleft()
        action = None
        try:
            steps = list(itertools.islice(run.list_steps(), 1 if bound.unordered == "none" else None))
            if bound.unordered == "operations" and steps and steps[0][0] is World.deliver_report:
                del steps[1:]
            faults = list(run.list_faults(bound.fault_kinds, steps)) if run.fault_count else []
            if len(steps) > 1:
                steps += run.list_requests()
            for index, action in enumerate(faults + (steps or _list_idle_actions(run, tick_count))):
                successor = run.run_action(action)
                successor.fault_count -= index < len(faults)
                if (state_hash := hash(astuple(successor))) not in visited_hashes:
                    visited_hashes.add(state_hash)
                    next_tick_count = 0 if index < len(faults) else tick_count + (action[0] is Run.advance_time)
                    queue.append((successor, (trace, action), next_tick_count))
        except InvariantError as error:
            error.add_note(_format_trace((trace, action)))
            raise
    return len(visited_hashes)


def _list_idle_actions(run, tick_count):
    repairs = list(run.list_repairs())
    has_timers = run.idle_tick_count < len(TIMER_DURATIONS_S)
    if has_timers and tick_count < (MAX_DELAYED_TICK_COUNT if repairs else MAX_TICK_COUNT):
        repairs.append((Run.advance_time,))
    elif not repairs and run.recovery_count and run.is_recovery_advised():
        repairs.append((Run.follow_advice,))
    elif not repairs:
        run.require_progress()
    return [*repairs, *run.list_requests()]


def _format_action(action):
    parts = [_format_action(item) if isinstance(item, tuple) and callable(item[0]) else item for item in action[1:]]
    return " ".join([action[0].__name__, *(str(part) for part in parts if not isinstance(part, Struct))])


def _format_trace(trace):
    lines = []
    while trace is not None:
        trace, action = trace
        lines += [_format_action(action)] if action else []
    return "\n".join(reversed(lines))
