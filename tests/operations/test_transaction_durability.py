import errno
import os
from pathlib import Path

import pytest

from padsum.operations.transaction import COMMITTED_DIRECTORY_NAME, complete_transaction, open_transaction


@pytest.mark.parametrize("is_interrupted", [False, True])
@pytest.mark.parametrize("is_other_file_system", [False, True])
def test_completed_transaction_is_not_replayed_after_a_power_failure(
    tmp_path, monkeypatch, is_other_file_system, is_interrupted
):
    """A replay would undo later writes outside a transaction, such as the end of an unfinished addition."""
    sync_file, replace_file, synced_listings = os.fsync, Path.replace, []

    def record_listing(descriptor):
        sync_file(descriptor)
        if os.path.samestat(os.fstat(descriptor), tmp_path.stat()):
            synced_listings.append(os.listdir(tmp_path))

    def move_file(source, target):
        if is_other_file_system:
            raise OSError(errno.EXDEV, os.strerror(errno.EXDEV))
        return replace_file(source, target)

    (path := tmp_path / "authority" / "roster.json").parent.mkdir()
    monkeypatch.setattr(os, "fsync", record_listing)
    monkeypatch.setattr(Path, "replace", move_file)
    if is_interrupted:
        (source_directory := tmp_path / COMMITTED_DIRECTORY_NAME / "authority").mkdir(parents=True)
        (source_directory / path.name).write_bytes(b"{}")
        complete_transaction(tmp_path)
    else:
        with open_transaction(tmp_path) as transaction:
            transaction.write_file(path, b"{}")

    assert path.read_bytes() == b"{}"
    assert synced_listings[-1] == ["authority"]
