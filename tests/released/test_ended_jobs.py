"""The costs in a log of release 0.5.0 stay the same when they leave its state."""

import asyncio
import lzma

import msgspec

from padsum.coordinator.round_log import RoundStore
from padsum.protocol.costs import PrivacyCosts, SiteCosts
from tests.coordinator.test_cost_archive import wait_for_archive
from tests.coordinator.test_lost_starts import change_roster
from tests.released.ended_jobs import ENDED_JOBS_PATH
from tests.support.terms import MemoryLog, run_term


async def test_archive_keeps_every_sites_costs(tmp_path):
    content = lzma.decompress(ENDED_JOBS_PATH.read_bytes())
    files, expected_costs = msgspec.msgpack.decode(content, type=tuple[dict[str, bytes], list[dict[str, SiteCosts]]])
    segments, memory_log = RoundStore(tmp_path).segments, MemoryLog()
    segments.directory.mkdir()
    for name, data in files.items():
        (segments.directory / name).write_bytes(data)
    assert not segments.is_header_wrong(segments.read_state(segments.entry_count))
    last_index = segments.load_tail()[1][-1].entry.index
    memory_log.state = segments.read_state(last_index).state
    memory_log.entries = [record.entry for record in segments.read_records(1, last_index)]
    change_roster(memory_log, cluster_version=2)
    async with run_term(memory_log):
        await wait_for_archive(memory_log)
    assert len(memory_log.state.privacy_costs.jobs) == 150 - 3 * 32
    async with run_term(memory_log) as control:
        await asyncio.sleep(0)
        costs = PrivacyCosts(dict(control.term.leader.all_costs))
    assert [costs.select_site_costs([key]) for key in range(40)] == expected_costs
