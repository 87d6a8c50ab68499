"""The jobs of a scenario, each with its cohort."""

from msgspec import Struct

from padsum.bench.scenario import JobGroup, Scenario
from padsum.bench.seeding import Stream, create_generator, draw_ranks, shuffle_by_rank

DEFAULT_INTERVAL_S = 30.0


class ScenarioJob(Struct, frozen=True, kw_only=True):
    """`training_s` is the delay at a hospital before the factor from `training.duration_sigma`."""

    name: str
    parameters: int
    hospital_ids: tuple[int, ...]
    interval_s: float
    training_s: float
    weight: float
    start_s: float
    stop_s: float | None


def list_jobs(scenario: Scenario) -> list[ScenarioJob]:
    """Return each copy of each [[jobs]] table in order, or the one job of a scenario without such tables."""
    federation, training = scenario.federation, scenario.training
    groups = scenario.jobs or [JobGroup(name="job" if training.data else "vector", parameters=federation.parameters)]
    interval_s = scenario.rounds.get("interval_s", DEFAULT_INTERVAL_S if scenario.jobs else federation.round_interval_s)
    training_s = training.duration_s if training.data is None else 0.0
    return [
        ScenarioJob(
            name=scenario.job.get("name", name),
            parameters=scenario.job.get("parameter_count", group.parameters),
            hospital_ids=_draw_cohort(scenario, group, group_index, copy_index),
            interval_s=interval_s if group.interval_s is None else group.interval_s,
            training_s=training_s if group.training_s is None else group.training_s,
            weight=group.weight,
            start_s=group.start_s,
            stop_s=group.stop_s,
        )
        for group_index, group in enumerate(groups)
        for copy_index, name in enumerate(group.list_names())
    ]


def _draw_cohort(scenario: Scenario, group: JobGroup, *stream_indexes: int) -> tuple[int, ...]:
    if group.hospital_ids is not None:
        return tuple(sorted(group.hospital_ids))
    hospital_count = scenario.federation.hospitals
    ranks = draw_ranks(scenario.seed, Stream.COHORT_RANKS, hospital_count)
    generator = create_generator(scenario.seed, Stream.COHORTS, *stream_indexes)
    hospital_ids = shuffle_by_rank(generator, range(hospital_count), ranks, group.hospital_zipf_exponent)
    return tuple(sorted(hospital_ids[: group.hospitals]))
