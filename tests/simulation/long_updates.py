"""Updates that are long and small enough for a narrow field, until a fault makes their sum overflow it."""

from msgspec.structs import replace

from tests.simulation import learning

VALUE_COUNT = 96


class LongModel(learning.TinyModel):
    @property
    def task(self):
        return replace(super().task, length=VALUE_COUNT)

    def predict_deviation(self, encoding, participant_count):
        return participant_count**0.5

    def apply_aggregate(self, total, summary):
        return LongModel(super().apply_aggregate(total, summary).steps)


class LongContributor(learning.Contributor):
    def compute(self, model):
        if self._process.machine.simulation.has_large_updates:
            return super().compute(model)
        return self._generator.choices((-1, 0, 1), k=VALUE_COUNT)
