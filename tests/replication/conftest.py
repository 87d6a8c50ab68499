import shutil

import pytest

from padsum.operations.ports import PortAllocator
from padsum.replication import segments
from tests.support.replicas import ReplicaCluster


@pytest.fixture
def short_segments(monkeypatch):
    monkeypatch.setattr(segments, "SEGMENT_ENTRY_COUNT", 8)


@pytest.fixture
async def cluster(request, tmp_path, short_segments):
    """Running replicas: three, or as many as an indirect parameter says."""
    with PortAllocator() as port_allocator:
        cluster = ReplicaCluster(tmp_path / "federation", port_allocator, getattr(request, "param", 3))
        cluster.start()
        try:
            yield cluster
        finally:
            await cluster.stop()
    # Each etcd member has preallocated 128 MB.
    shutil.rmtree(cluster.directory)
