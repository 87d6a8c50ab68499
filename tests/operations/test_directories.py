"""A command that has succeeded has synced the entry of every directory that it has created."""

import os

import pytest

from padsum.config.federation import Federation
from padsum.operations.enrolment import create_request
from padsum.operations.provision import provision_federation

COMMANDS = {"request": create_request, "init": lambda path: provision_federation(Federation(hospital_count=11), path)}


@pytest.mark.parametrize("name", COMMANDS)
def test_new_directories_are_synced_also_after_a_failed_attempt(tmp_path, monkeypatch, name):
    def record_fsync(descriptor):
        if (inode := os.fstat(descriptor).st_ino) in failing_inodes:
            failing_inodes.remove(inode)
            raise OSError("the disk has failed")
        synced_inodes.add(inode)

    failing_inodes, synced_inodes = {tmp_path.stat().st_ino}, set()
    monkeypatch.setattr(os, "fsync", record_fsync)
    directory = tmp_path / "parent/bundle"
    with pytest.raises(OSError, match="has failed"):
        COMMANDS[name](directory)

    COMMANDS[name](directory)

    assert {path.stat().st_ino for path in (tmp_path, directory.parent, directory)} <= synced_inodes
    assert directory.stat().st_mode & 0o777 == 0o700
