"""Records the log segments in which release 0.5.0 repeats the costs of many ended jobs, and each site's costs.

Run `python -m tests.released.ended_jobs` in a clone with the released commits.
"""

import lzma
import subprocess
import sys
import tempfile
from pathlib import Path

from tests.released.recording import FIFTH_COMMIT, Release

ENDED_JOBS_PATH = Path(__file__).with_name("ended-jobs.msgpack.xz")
WRITER_PROGRAM = """
import sys, msgspec
from pathlib import Path
from padsum.coordinator.round_log import RoundStore
from padsum.protocol import log
from padsum.protocol.costs import RoundCost
from padsum.protocol.roster import Member, Roster, sign_roster
from padsum.protocol.signing import Signer
from padsum.replication.records import Ballot, LogRecord, LogSnapshot

signer = Signer(bytes(32))
members = tuple(Member(key, f"hospital-{key}", Signer(b"%32d" % key).public_key) for key in range(40))
bodies = [log.RosterChanged(sign_roster(Roster("test", 1, members, (), 40), signer)), log.RoundsReserved(1, 1000)]
for number in range(1, 151):
    job_id, hospital_ids = f"{number:016x}", tuple(range(number % 7, 40))
    cost, import_ids = RoundCost(job_id, "train", 0.5, 1 / (number + 2), 1.0), ((39, f"import{number}"),)
    bodies += [
        log.JobChanged("running", b"", True, job_id, log.JobSummary(number)),
        log.RoundClosed(number, b"", hospital_ids, b"", import_ids=import_ids, cost=cost, job_id=job_id),
        log.RoundAbandoned(number, "timeout", job_id=job_id),
        log.JobChanged("stopped", b"", False, job_id),
    ]
store, snapshots, records = RoundStore(Path("replica")), [LogSnapshot(log.LogState())], []
for body in bodies:
    entry = log.create_entry(snapshots[-1].state, body, 1, 0, 0.0, signer)
    records.append(LogRecord(entry, Ballot(), entry.index - 1))
    snapshots.append(snapshots[-1].apply_entry(store.log_format, entry))
store.segments.write_records(snapshots, records)
segments = {path.name: path.read_bytes() for path in store.segments.directory.iterdir()}
site_costs = [snapshots[-1].state.privacy_costs.select_site_costs([key]) for key in range(40)]
sys.stdout.buffer.write(msgspec.msgpack.encode((segments, site_costs)))
"""

if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        (release := Release(FIFTH_COMMIT, Path(directory))).extract_source()
        content = subprocess.check_output([sys.executable, "-c", WRITER_PROGRAM], **release.process_options)
    ENDED_JOBS_PATH.write_bytes(lzma.compress(content))
