"""A site that discards fetched keys because of its disk must not conclude that its device drops keys."""

import errno
from types import SimpleNamespace

from padsum.keys.call_turns import CallTurns, TurnMessage
from padsum.keys.client import KeyClient
from tests.simulation.small_federations import SmallRecoverySimulation
from tests.simulation.test_sequences import run_until

FAULTY_ID = 5
FAULT_START_S, FAULT_END_S, END_S = 10.0, 25.0, 35.0


def test_full_disk_starts_no_turns(monkeypatch):
    open_seen_ids, send_message = KeyClient._open_seen_ids, CallTurns._send_message
    failure_times, messages = [], set()

    def open_faulty_seen_ids(self):
        async def admit_unless_full(*arguments):
            if self._hospital_id == FAULTY_ID and FAULT_START_S <= simulation.timeline.now < FAULT_END_S:
                failure_times.append(simulation.timeline.now)
                raise OSError(errno.ENOSPC, "No space left on device")
            return await seen_ids.admit_keys(*arguments)

        seen_ids = open_seen_ids(self)
        return SimpleNamespace(admit_keys=admit_unless_full)

    def record_message(self, message, *peer_ids):
        messages.add(message)
        send_message(self, message, *peer_ids)

    monkeypatch.setattr(KeyClient, "_open_seen_ids", open_faulty_seen_ids)
    monkeypatch.setattr(CallTurns, "_send_message", record_message)
    simulation = SmallRecoverySimulation(1, profile="paced", has_devices=True, lasting_kind=None)
    monkeypatch.setattr(simulation, "_wait_for_progress", lambda: simulation.build_result(0.0))
    simulation.run(lambda _: run_until(simulation, lambda: simulation.timeline.now >= END_S, END_S + 1.0))
    assert failure_times
    assert TurnMessage.REQUIRE not in messages
