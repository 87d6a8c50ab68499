import pytest

from padsum.protocol.hospital.session import FIRST_HELLO_TIMEOUT_S, LeaderSession
from padsum.protocol.messages import Beacon


@pytest.fixture
def session():
    """Has a session with coordinator 0 in term 5, last heard at time 0."""
    session = LeaderSession()
    assert session.handle_beacon(0, Beacon(5), 0.0)
    session.handle_acceptance()
    return session


def test_new_term_starts_a_new_session(session):
    assert not session.handle_beacon(0, Beacon(5), 0.1)
    assert session.handle_beacon(1, Beacon(6), 0.2)
    assert (session.leader_id, session.term, session.is_accepted) == (1, 6, False)


def test_only_the_leader_can_end_the_session(session):
    session.handle_beacon(1, Beacon(None), 0.1)
    session.handle_disconnect(2)
    assert session.is_accepted
    session.handle_beacon(0, Beacon(None), 0.2)
    assert (session.leader_id, session.is_accepted) == (None, False)


def test_reconnection_in_the_same_term_starts_a_new_session(session):
    session.handle_disconnect(0)
    assert session.handle_beacon(0, Beacon(5), 0.1)


def test_unanswered_hello_is_repeated_with_backoff():
    session = LeaderSession()
    hello_times = [now for now in range(20) if session.handle_beacon(0, Beacon(1), now)]
    assert hello_times == [factor * FIRST_HELLO_TIMEOUT_S for factor in (0, 1, 3, 7)]
