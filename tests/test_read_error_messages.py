"""The OSError of a failed `read` call names no file, so each reader of stored state must add the name."""

import asyncio

import pytest

from padsum.hospital.model_store import read_model
from padsum.hospital.sent_log import read_totals
from padsum.hospital.state import read_state
from padsum.learning.privacy.ledger import PrivacyLedger
from padsum.operations.backup_files import read_manifest
from padsum.storage import FileReadError
from padsum.tasks import unwrap_task_errors
from tests.support.read_errors import fail_reads

READERS = {
    "privacy-ledger.json": PrivacyLedger,
    "1-1-a1.model": read_model,
    "sent.jsonl": lambda path: read_totals(path.parent),
    "version.msgpack": lambda path: read_state(path.parent),
    "backup.json": lambda path: read_manifest(path.parent, None),
}


@pytest.mark.parametrize("file_name", READERS)
async def test_read_error_in_a_task_group_is_raised_by_itself_and_names_the_file(tmp_path, file_name):
    (path := tmp_path / file_name).touch()
    with fail_reads(file_name), pytest.raises(FileReadError, match=f"cannot read .*{file_name}"), unwrap_task_errors():
        async with asyncio.TaskGroup():
            READERS[file_name](path)
