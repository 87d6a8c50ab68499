import pytest

from padsum.hospital.roster_exchange import PROPAGATION_TIMEOUT_S, WITHHOLDING_TIMEOUT_S, RosterExchange
from padsum.protocol.messages import Beacon
from padsum.protocol.roster import Roster, sign_roster
from padsum.protocol.signing import Signer


def create_exchange(version):
    exchange = RosterExchange()
    exchange.signed_roster = sign_roster(Roster("test", version, (), (), 0), Signer(bytes(32)))
    return exchange


def list_offer_times(exchange, server_version, is_accepted, start_time=0):
    beacon = Beacon(None, roster_version=server_version, own_roster_version=server_version)
    times = range(start_time, start_time + 30)
    return [now for now in times if exchange.answer_beacon("coordinator-2", beacon, is_accepted, now)]


@pytest.mark.parametrize(
    ("server_version", "is_accepted", "expected_times"),
    [(1, False, [0]), (1, True, [PROPAGATION_TIMEOUT_S]), (2, True, []), (3, True, [WITHHOLDING_TIMEOUT_S])],
)
def test_server_with_another_version_gets_one_offer(server_version, is_accepted, expected_times):
    """A follower that is cut off from its peers is outdated while the hospitals have sessions with the leader."""
    assert list_offer_times(create_exchange(2), server_version, is_accepted) == expected_times


def test_offer_is_repeated_for_a_new_roster_or_connection():
    exchange = create_exchange(2)
    assert list_offer_times(exchange, 1, False) == [0]
    exchange.signed_roster = create_exchange(3).signed_roster
    assert list_offer_times(exchange, 1, False, start_time=30) == [30]
    exchange.handle_connect("coordinator-2")
    assert list_offer_times(exchange, 1, False, start_time=60) == [60]
