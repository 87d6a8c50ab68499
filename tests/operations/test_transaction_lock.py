import fcntl
import threading
from concurrent.futures import ThreadPoolExecutor

from padsum.operations.transaction import COMMITTED_DIRECTORY_NAME, complete_transaction
from padsum.storage import hold_lock


def test_daemon_waits_for_a_command_that_is_moving_its_files(tmp_path, monkeypatch):
    def try_lock_first(descriptor, operation):
        try:
            lock_file(descriptor, operation | fcntl.LOCK_NB)
        except BlockingIOError:
            was_refused.set()
            if operation & fcntl.LOCK_NB:
                raise
            lock_file(descriptor, operation)

    lock_file, was_refused = fcntl.flock, threading.Event()
    monkeypatch.setattr(fcntl, "flock", try_lock_first)
    (tmp_path / COMMITTED_DIRECTORY_NAME).mkdir()
    (tmp_path / COMMITTED_DIRECTORY_NAME / "decisions.json").write_text("{}")
    with ThreadPoolExecutor(1) as executor:
        with hold_lock(tmp_path):
            future = executor.submit(complete_transaction, tmp_path)
            assert was_refused.wait(60)
        future.result()
    assert [path.name for path in tmp_path.iterdir()] == ["decisions.json"]
