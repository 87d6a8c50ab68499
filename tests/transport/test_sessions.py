"""The process's record of its TLS sessions, which the API's threads share."""

from concurrent.futures import ThreadPoolExecutor, wait
from types import SimpleNamespace

from padsum.transport import sessions


def test_handshake_in_another_thread_awaits_the_application_of_a_roster(monkeypatch):
    class InterruptedSet(set):
        def __iter__(self):
            for session in super().__iter__():
                futures.append(future := executor.submit(sessions._add_session, object()))
                wait([future], 0.2)
                yield session

    session, futures = type("Session", (), {"find_refusal": lambda _: None})(), []
    monkeypatch.setattr(sessions, "_open_sessions", open_sessions := InterruptedSet([session]))
    monkeypatch.setattr(sessions, "_applied_roster", None)
    monkeypatch.setattr(sessions, "_authority_keys", [])
    roster = SimpleNamespace(authorities=(), revoked_keys=(), revoked_etcd_serials=())
    with ThreadPoolExecutor(1) as executor:
        sessions.apply_roster(SimpleNamespace(roster=roster))
    assert [future.result() for future in futures] == [None] and len(open_sessions) == 2
