"""Replays the last job of a local run from a replica's files, and recomputes each hospital's update before noise."""

from collections.abc import Iterator, Sequence
from pathlib import Path

from padsum.audit.history import find_history
from padsum.config.nodes import load_hospital_config
from padsum.coordinator.round_log import decode_record
from padsum.datasets.dataset import Dataset, load_dataset
from padsum.errors import PadsumError
from padsum.learning.local_work import compute_values
from padsum.learning.model import GlobalModel, load_model
from padsum.learning.simulation import SavedRound
from padsum.protocol.aggregate import decode_aggregate
from padsum.protocol.log import Body, JobChanged, RoundSaved
from padsum.replication.blobs import BlobFiles
from padsum.replication.segments import read_frames


class RecordedJob:
    """The output directory of `padsum demo`, or of `padsum bench` with `training.data`."""

    def __init__(self, directory: Path) -> None:
        replica_directories = find_history([directory]).replica_directories.values()
        logs = {replica_directory: _read_bodies(replica_directory) for replica_directory in replica_directories}
        if not logs:
            raise PadsumError(f"{directory} holds no coordinator's data directory")
        replica_directory = max(logs, key=lambda path: len(logs[path]))
        bodies = logs[replica_directory]
        starts = [
            (index, body) for index, body in enumerate(bodies) if isinstance(body, JobChanged) and body.is_new_job
        ]
        if not starts:
            raise PadsumError(f"the round log in {replica_directory} has no job")
        self._bodies = bodies[starts[-1][0] :]
        self._blobs = BlobFiles(replica_directory)
        self.initial_model = load_model(self._read_blob(starts[-1][1].model_digest))
        if not self.initial_model.job.has_data:
            raise PadsumError(f"the job in {directory} has random updates; run the scenario with training.data")
        self.datasets = _load_datasets(replica_directory.parents[2])

    def replay_rounds(self) -> Iterator[SavedRound]:
        """Yield the saved rounds. A stale update is recomputed on the round's model, so it is approximate."""
        model: GlobalModel = self.initial_model
        for body in self._bodies:
            if isinstance(body, JobChanged):
                model = load_model(self._read_blob(body.model_digest))
                if model.progress.revision:
                    return
            elif isinstance(body, RoundSaved):
                total = decode_aggregate(self._read_blob(body.aggregate_digest))
                next_model = model.apply_aggregate(total, body.summary)
                if next_model.digest != body.model_digest:
                    raise PadsumError(f"round_id={body.round_id} does not reproduce the committed model")
                values = {
                    index: compute_values(model, self.datasets[index], None, len(self.datasets))
                    for index in body.participant_ids
                }
                yield SavedRound(model, values, total, body.summary.encoding, next_model)
                model = next_model

    def _read_blob(self, digest: bytes) -> bytes:
        if (data := self._blobs.read_blob(digest)) is None:
            raise PadsumError(f"{self._blobs.get_path(digest)} is pruned or damaged")
        return data


def _read_bodies(replica_directory: Path) -> list[Body]:
    paths = sorted(replica_directory.glob("log/[0-9]*.log"))
    return [decode_record(payload).entry.body for path in paths for payload in read_frames(path)[1:]]


def _load_datasets(cluster_directory: Path) -> Sequence[Dataset]:
    datasets = []
    for hospital_id in range(max(len(list(cluster_directory.glob("hospital-*"))), 1)):
        config = load_hospital_config(cluster_directory / f"hospital-{hospital_id}")
        if config.learning.data is None:
            raise PadsumError(f"{config.name} has no learning.data")
        datasets.append(load_dataset(config.learning.data))
    return datasets
