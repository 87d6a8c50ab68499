"""The shims change the whole interpreter, so each test runs in a process of its own."""

import subprocess
import sys


def run_script(script, *arguments):
    return subprocess.run([sys.executable, "-c", script, *arguments], capture_output=True, text=True, check=True).stdout


def test_full_disk_fails_writes_inside_the_data_directory_only(tmp_path):
    script = """
import errno, os, sys
from pathlib import Path
from padsum.bench.shims import Disk
from padsum.storage import create_directory, write_durably

root = Path(sys.argv[1])
data = root / "data"
create_directory(data)
write_durably(data / "old", b"old")
open_file = (data / "open").open("wb")
disk = Disk(data)
disk.set_full(True)
for operation in (
    lambda: write_durably(data / "old", b"new"),
    lambda: create_directory(data / "child"),
    lambda: os.fsync(open_file.fileno()),
    lambda: write_durably(root / "data-history", b"outside"),
    lambda: create_directory(data),
):
    try:
        operation()
        print("ok")
    except OSError as error:
        print(errno.errorcode[error.errno])
print((data / "old").read_text())
disk.set_full(False)
write_durably(data / "old", b"new")
print((data / "old").read_text())
"""
    assert run_script(script, str(tmp_path)).split() == ["ENOSPC", "ENOSPC", "ENOSPC", "ok", "ok", "old", "new"]


def test_clock_skew_shifts_the_daemons_clock_but_not_the_historys():
    script = """
import time
from padsum.bench.shims import WallClock, get_true_wall_time
WallClock().offset_s = -120_000
print(round((time.time() - get_true_wall_time()) / 1000))
"""
    assert run_script(script).strip() == "-120"


def test_slow_disk_delays_each_fsync_until_it_is_undone(tmp_path):
    script = """
import os, sys, time
from pathlib import Path
from padsum.bench.shims import Disk
time.sleep = print
disk = Disk(Path(sys.argv[1]))
with open(Path(sys.argv[1], "file"), "wb") as file:
    for delay_s in (0.0, 1.5, 0.0):
        disk.set_fsync_delay(delay_s)
        os.fsync(file.fileno())
"""
    assert run_script(script, str(tmp_path)).split() == ["1.5"]
