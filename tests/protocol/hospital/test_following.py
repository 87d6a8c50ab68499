import pytest

from padsum.protocol.hospital.following import FIRST_HELLO_TIMEOUT_S, Following
from padsum.protocol.messages import Beacon


@pytest.fixture
def following():
    """Has a session with coordinator 0 in term 5, last heard at time 0."""
    following = Following()
    assert following.handle_beacon(0, Beacon(5), 0.0)
    following.handle_welcome()
    return following


def test_new_term_starts_a_new_session(following):
    assert not following.handle_beacon(0, Beacon(5), 0.1)
    assert following.handle_beacon(1, Beacon(6), 0.2)
    assert (following.leader_id, following.term, following.is_welcomed) == (1, 6, False)


def test_only_the_leader_can_end_the_session(following):
    following.handle_beacon(1, Beacon(None), 0.1)
    following.handle_disconnect(2)
    assert following.is_welcomed
    following.handle_beacon(0, Beacon(None), 0.2)
    assert (following.leader_id, following.is_welcomed) == (None, False)


def test_reconnection_in_the_same_term_starts_a_new_session(following):
    following.handle_disconnect(0)
    assert following.handle_beacon(0, Beacon(5), 0.1)


def test_unanswered_hello_is_repeated_with_backoff():
    following = Following()
    hello_times = [now for now in range(20) if following.handle_beacon(0, Beacon(1), now)]
    assert hello_times == [factor * FIRST_HELLO_TIMEOUT_S for factor in (0, 1, 3, 7)]
