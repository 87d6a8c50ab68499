"""A hospital's current model, and the rules under which it shows a version."""

from collections import deque
from collections.abc import Callable
from typing import Any

from padsum.events import VersionAdopted, VersionShown
from padsum.protocol.errors import ProtocolError
from padsum.protocol.history import MAX_STEP_COUNT, apply_step
from padsum.protocol.hospital.effects import DurableState, Effect, Persist, RecordEvent
from padsum.protocol.log import Entry, ModelVersion, RosterChanged, RoundSaved
from padsum.protocol.messages import ModelSnapshot, Publish, SessionAccepted
from padsum.protocol.model import Model


class Versions:
    """The disk may be an old copy, so the first version after a start is only adopted; later ones are shown."""

    def __init__(self, durable: DurableState, load_model: Callable[[Any], Model]) -> None:
        self.durable = durable
        self.model: Model | None = None
        self.is_confirmed = False
        self._load_model = load_model
        self._snapshot: ModelSnapshot | None = None
        self._missed_steps: deque[Publish] = deque(maxlen=MAX_STEP_COUNT)

    def buffer_catch_up(self, message: ModelSnapshot | Publish) -> None:
        """Keep a message for the next SessionAccepted."""
        if isinstance(message, ModelSnapshot):
            self._snapshot = message
        else:
            self._missed_steps.append(message)

    @property
    def has_snapshot(self) -> bool:
        return self._snapshot is not None

    def handle_acceptance(self, acceptance: SessionAccepted) -> list[Effect]:
        snapshot, steps = (
            self._snapshot,
            list(self._missed_steps)[-acceptance.step_count :] if acceptance.step_count else [],
        )
        self._snapshot = None
        self._missed_steps.clear()
        version, known = acceptance.version, self.durable.version
        if version.position < known.position or (version.position == known.position and version != known):
            raise ProtocolError(
                f"the leader's model version round_id={version.round_id} does not follow this hospital's "
                f"round_id={known.round_id}"
            )
        if not version.digest:
            # A recovery has left the log without any model.
            self.model = None
        model = self.model if snapshot is None else self._load_model(snapshot.model)
        for step in steps:
            model = apply_step(self._require_model(model), step)
        if version.digest != (b"" if model is None else model.digest):
            raise ProtocolError(f"the model does not match the digest of version round_id={version.round_id}")
        was_confirmed, self.is_confirmed = self.is_confirmed, True
        if model is None or (was_confirmed and version == known):
            return []
        entry = acceptance.version_entry
        is_saved_round = entry is not None and isinstance(entry.body, RoundSaved)
        return self._install(
            model, version, entry, was_confirmed and is_saved_round and version.round_id > known.round_id
        )

    def handle_publish(self, step: Publish, body: RoundSaved) -> list[Effect]:
        if body.round_id <= self.durable.version.round_id:
            raise ProtocolError(
                f"round_id={body.round_id} does not exceed this hospital's version "
                f"round_id={self.durable.version.round_id}"
            )
        model = apply_step(self._require_model(self.model), step)
        return self._install(model, ModelVersion(body.round_id, step.entry.index, model.digest), step.entry, True)

    def note_witness(self, entry: Entry) -> None:
        """Let `entry` veto a log that lacks it. No promise rests on that, so it is stored only with the next write."""
        self._update_durable(self.durable.version, entry)

    def persist_witness(self, entry: Entry) -> Persist:
        """A roster needs no veto: a hospital offers it to a leader that lacks it, which commits it again."""
        if not isinstance(entry.body, RosterChanged):
            self.note_witness(entry)
        return Persist(self.durable, ())

    def _install(self, model: Model, version: ModelVersion, entry: Entry | None, is_shown: bool) -> list[Effect]:
        self.model = model
        self._update_durable(version, entry)
        event_type = VersionShown if is_shown else VersionAdopted
        return [Persist(self.durable, (RecordEvent(event_type(version.round_id, version.digest)),))]

    def _update_durable(self, version: ModelVersion, entry: Entry | None) -> None:
        entries = [candidate for candidate in (entry, self.durable.witness) if candidate is not None]
        self.durable = DurableState(version, max(entries, key=lambda item: (item.term, item.index), default=None))

    @staticmethod
    def _require_model(model: Model | None) -> Model:
        if model is None:
            raise ProtocolError("an aggregate arrived before any model")
        return model
