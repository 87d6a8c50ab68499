import fcntl
import threading
from concurrent.futures import ThreadPoolExecutor

from padsum.config import trust
from padsum.config.federation import Federation
from padsum.config.nodes import load_coordinator_config
from padsum.operations.authority import load_authority
from padsum.operations.provision import provision_federation
from padsum.operations.succession import rotate_authority
from padsum.storage import hold_lock


def test_installation_of_a_rotation_waits_for_the_lock_of_another_thread(tmp_path, monkeypatch):
    def report_refusal(descriptor, operation):
        try:
            lock_file(descriptor, operation)
        except BlockingIOError:
            was_refused.set()
            raise

    provision_federation(Federation(hospital_count=11), directory := tmp_path / "federation")
    config = load_coordinator_config((directory / "coordinator-0").rename(tmp_path / "site"))
    signed_roster = rotate_authority(load_authority(directory)).signed_roster
    lock_file, was_refused = fcntl.flock, threading.Event()
    monkeypatch.setattr(fcntl, "flock", report_refusal)
    monkeypatch.setattr(trust, "LOCK_TIMEOUT_S", 60.0, raising=False)
    with ThreadPoolExecutor(1) as executor:
        with hold_lock(config.bundle_directory):
            future = executor.submit(trust.install_trust, config, signed_roster)
            assert was_refused.wait(60)
        assert future.result()
