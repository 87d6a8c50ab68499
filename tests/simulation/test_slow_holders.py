"""A site whose grants of buffered pads take longer than those of the others."""

import asyncio

import pytest
from msgspec.structs import replace

from padsum.keys import grants
from padsum.keys.client import KeyClient
from padsum.protocol.key_messages import KeyForward
from tests.simulation.small_federations import SmallRecoverySimulation
from tests.simulation.test_sequences import run_until
from tests.support.keys import is_withheld

SLOW_ID = 5
ROUND_COUNT = 6


def run_rounds(monkeypatch, delay_s, scheme="striped", profile="paced", spare_count=1):
    """Return the first saved rounds, while each request for a grant reaches SLOW_ID `delay_s` late."""

    def delay_requests(self, message):
        payloads = []
        for peer_id, payload in message.payloads:
            is_grant = peer_id != self._hospital_id and payload.startswith(grants.GRANT_PREFIX)
            if (
                self._hospital_id == SLOW_ID
                and is_grant
                and isinstance(grants._decode(payload[1:]), grants.GrantRequest)
            ):
                asyncio.get_running_loop().call_later(
                    delay_s, handle_forward, self, KeyForward([(peer_id, payload)], None)
                )
            else:
                payloads.append((peer_id, payload))
        handle_forward(self, KeyForward(payloads, message.demands))

    handle_forward = KeyClient.handle_forward
    monkeypatch.setattr(KeyClient, "handle_forward", delay_requests)
    simulation = SmallRecoverySimulation(
        1, profile=profile, has_devices=True, lasting_kind=None, spare_count=spare_count
    )
    simulation.settings, checker = replace(simulation.settings, scheme=scheme), simulation.checker
    monkeypatch.setattr(simulation, "_wait_for_progress", lambda: simulation.build_result(0.0))
    simulation.run(lambda _: run_until(simulation, lambda: len(checker.saved_rounds) >= ROUND_COUNT, 120.0))
    return [checker.rounds[key] for key in sorted(checker.saved_rounds)]


def has_withheld_pad(round_):
    return any(is_withheld(item) for upload in round_.uploads.values() for item in upload["manifest"][3])


def test_site_whose_grants_always_come_too_late_is_not_suspended(monkeypatch):
    rounds = run_rounds(monkeypatch, 2.5)
    assert has_withheld_pad(rounds[-1])
    assert all(SLOW_ID in round_.uploads for round_ in rounds)


@pytest.mark.parametrize(("scheme", "profile", "spare_count"), [("striped", "paced", 1), ("graph", "unpaced", 0)])
def test_senders_await_a_holder_whose_last_grant_was_late(monkeypatch, scheme, profile, spare_count):
    rounds = run_rounds(monkeypatch, 0.8, scheme, profile, spare_count)
    assert all(SLOW_ID in round_.uploads and not has_withheld_pad(round_) for round_ in rounds[2:])
