import errno
import time

import pytest

from padsum.coordinator.backup_time import BACKUP_TIME_FILE_NAME, BackupTime
from padsum.storage import write_durably


@pytest.mark.parametrize("content", [None, b"", b"\xff", b'{"format_version": 2, "wall_time": 5}'])
async def test_backup_time_is_zero_until_a_backup_and_survives_a_restart(tmp_path, content):
    if content is not None:
        (tmp_path / BACKUP_TIME_FILE_NAME).write_bytes(content)
    backup_time, started_at = BackupTime(tmp_path, write_durably), time.time()
    assert backup_time.wall_time == 0
    await backup_time.record_backup()
    assert BackupTime(tmp_path, write_durably).wall_time == backup_time.wall_time >= started_at


async def test_full_disk_keeps_the_time_in_memory(tmp_path):
    def fail_write(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    backup_time = BackupTime(tmp_path, fail_write)
    await backup_time.record_backup()
    assert backup_time.wall_time > 0
