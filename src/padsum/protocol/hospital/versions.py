"""A job's current model at a hospital, and the rules under which it shows a version."""

from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Any

from padsum.events import VersionAdopted, VersionShown
from padsum.legacy.log_state import UNNAMED_JOB_ID
from padsum.protocol.errors import ProtocolError
from padsum.protocol.history import MAX_STEP_COUNT, PARAMETER_BYTES, apply_step
from padsum.protocol.hospital.effects import DurableState, Effect, Persist, RecordEvent
from padsum.protocol.hospital.inputs import Steps, calculate
from padsum.protocol.log import Entry, ModelVersion, RosterChanged, RoundSaved
from padsum.protocol.messages import JobAccepted, ModelSnapshot, Publish
from padsum.protocol.model import Model


class DurableRecord:
    """The DurableState of all jobs, as the next Persist effect will write it."""

    def __init__(self, state: DurableState) -> None:
        self.state = state

    def get_version(self, job_id: str) -> ModelVersion:
        """The version that a release up to 0.4.0 has stored names no job, and so is a floor for all."""
        versions = (self.state.versions.get(key, ModelVersion()) for key in (job_id, UNNAMED_JOB_ID))
        return max(versions, key=lambda version: version.position)

    def check_log(self, version_position: tuple[int, int]) -> None:
        """Raise ProtocolError if a log whose highest version has `version_position` lacks one of this hospital's."""
        if version_position < (known := self.state.version).position:
            raise ProtocolError(
                f"the leader's model version round_id={version_position[0]} does not follow this hospital's "
                f"round_id={known.round_id}"
            )

    def check_round_id(self, job_id: str, round_id: int) -> None:
        if round_id <= (known_id := self.get_version(job_id).round_id):
            raise ProtocolError(f"round_id={round_id} does not exceed this hospital's version round_id={known_id}")

    def _note_witness(self, entry: Entry | None) -> None:
        """Let `entry` veto a log that lacks it."""
        entries = [candidate for candidate in (entry, self.state.witness) if candidate is not None]
        witness = max(entries, key=lambda item: (item.term, item.index), default=None)
        self.state = DurableState(self.state.versions, witness)

    def persist_witness(self, entry: Entry) -> Persist:
        """A roster needs no veto: a hospital offers it to a leader that lacks it, which commits it again."""
        if not isinstance(entry.body, RosterChanged):
            self._note_witness(entry)
        return Persist(self.state, ())

    def persist_version(self, job_id: str, version: ModelVersion, entry: Entry | None, is_shown: bool) -> Persist:
        self._note_witness(entry)
        self.state = DurableState(self.state.versions | {job_id: version}, self.state.witness)
        event_type = VersionShown if is_shown else VersionAdopted
        return Persist(self.state, (RecordEvent(event_type(version.round_id, version.digest, job_id)),))


class CatchUp:
    """The snapshot and the steps that precede a JobAccepted."""

    def __init__(self) -> None:
        self.snapshot: ModelSnapshot | None = None
        self._steps: deque[Publish] = deque(maxlen=MAX_STEP_COUNT)

    def add_message(self, message: ModelSnapshot | Publish) -> None:
        if isinstance(message, ModelSnapshot):
            self.snapshot = message
        else:
            self._steps.append(message)

    def count_values(self, model: Model | None) -> int:
        """Return about how many values `build_model` processes, or more."""
        snapshot_count = 0 if self.snapshot is None else len(self.snapshot.model) // PARAMETER_BYTES
        return snapshot_count + len(self._steps) * (snapshot_count or (model.task.length if model else 0))

    def build_model(self, acceptance: JobAccepted, model: Model | None, load_model: Callable[[Any], Model]) -> Model:
        """Return the model of `acceptance.version`. `model` is the hospital's own."""
        version = acceptance.version
        if self.snapshot is not None:
            model = load_model(self.snapshot.model)
        for step in list(self._steps)[-acceptance.step_count :] if acceptance.step_count else ():
            model = apply_step(_require_model(model), step)
        if model is None or version.digest != model.digest:
            raise ProtocolError(f"the model does not match the digest of version round_id={version.round_id}")
        if model.job_id != acceptance.job_id:
            raise ProtocolError(f"the model for job_id={acceptance.job_id} belongs to job_id={model.job_id}")
        return model


class Versions:
    """The versions of one job, none of which precedes the durable one.

    The disk may be an old copy, so the first version is only adopted; later ones are shown.
    """

    def __init__(self, job_id: str, durable: DurableRecord) -> None:
        self.job_id = job_id
        self.version = durable.get_version(job_id)
        self.model: Model | None = None
        self._durable = durable

    def check_version(self, version: ModelVersion) -> None:
        known = self.version
        if version.position < known.position or (version.position == known.position and version != known):
            raise ProtocolError(
                f"the leader's model version round_id={version.round_id} does not follow this hospital's "
                f"round_id={known.round_id}"
            )

    def handle_acceptance(self, acceptance: JobAccepted, model: Model) -> list[Effect]:
        version, known = acceptance.version, self.version
        self.check_version(version)
        was_confirmed, self.model = self.model is not None, model
        if was_confirmed and version == known:
            return []
        entry = acceptance.version_entry
        is_saved_round = entry is not None and isinstance(entry.body, RoundSaved)
        return self._install(version, entry, was_confirmed and is_saved_round and version.round_id > known.round_id)

    def build_successor(self, step: Publish, body: RoundSaved) -> Steps[Model]:
        self._durable.check_round_id(self.job_id, body.round_id)
        model = _require_model(self.model)
        return calculate(model.task.length, partial(apply_step, model, step))

    def handle_publish(self, step: Publish, body: RoundSaved, successor: Model) -> list[Effect]:
        self.model = successor
        return self._install(ModelVersion(body.round_id, step.entry.index, self.model.digest), step.entry, True)

    def _install(self, version: ModelVersion, entry: Entry | None, is_shown: bool) -> list[Effect]:
        self.version = version
        return [self._durable.persist_version(self.job_id, version, entry, is_shown)]


def _require_model(model: Model | None) -> Model:
    if model is None:
        raise ProtocolError("an aggregate arrived before any model")
    return model
