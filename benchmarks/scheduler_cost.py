"""Measures the leader's CPU time for each step of scheduling a round, on links that touch 64 hubs."""

import argparse
import time
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from statistics import median
from typing import TypeVar

import numpy as np

from padsum.masking.layout import compute_pad_bytes
from padsum.masking.policy import create_policy
from padsum.masking.task import Task
from padsum.scheduling.availability import HospitalState
from padsum.scheduling.decisions import PlannedRound, RoundResult
from padsum.scheduling.scheduler import Scheduler
from padsum.scheduling.settings import RoundSettings
from padsum.scheduling.stock import LinkStock, StockTable

HUB_COUNT = 64
ROUND_COUNT = 12
Result = TypeVar("Result")


def measure_steps(hospital_count: int, rate_sigma: float, dead_fraction: float) -> dict[str, float]:
    """Return the median milliseconds of each step. One hospital in eight is absent from each round."""
    generator, samples = np.random.default_rng(0), defaultdict(list)
    rates = 10_000 * generator.lognormal(0, rate_sigma, (HUB_COUNT, hospital_count))
    rates *= generator.random(rates.shape) >= dead_fraction
    scheduler = Scheduler(create_policy(hospital_count), RoundSettings(interval_s=0), StockTable())
    sizer, table = partial(compute_pad_bytes, Task("training", 150_000, 127)), scheduler.availability
    table.set_members(range(hospital_count), 0)

    def measure(name: str, step: Callable[..., Result], *arguments: object) -> Result:
        started_at = time.process_time()
        result = step(*arguments)
        samples[name].append(1000 * (time.process_time() - started_at))
        return result

    def report_stock(age_s: float, now: float) -> None:
        for hospital_id in range(hospital_count):
            peer_ids = np.arange(hospital_id + 1, hospital_count * (hospital_id < HUB_COUNT))
            link_rates = rates[min(hospital_id, HUB_COUNT - 1), peer_ids]
            stock = LinkStock(age_s * link_rates, link_rates)
            scheduler.stock.start_session(hospital_id)
            scheduler.stock.record_report(hospital_id, peer_ids, stock, now, 3.0, 2 * scheduler.required_pad_bytes)

    for round_id in range(1, ROUND_COUNT + 1):
        now, order = 100.0 * round_id, generator.permutation(hospital_count)
        absent_ids, present_ids = np.split(order, [hospital_count // 8])
        table.set_states(absent_ids, HospitalState.ABSENT, now - 50)
        table.set_states(present_ids, HospitalState.TRAINING, now)
        table.set_states(present_ids[::2], HospitalState.READY, now)
        measure("all reports", report_stock, 0.2, now)
        measure("wait for hospitals", scheduler.plan_next_round, now, sizer, sizer)
        table.set_states(present_ids, HospitalState.READY, now)
        measure("wait for key", scheduler.plan_next_round, now, sizer, sizer)
        report_stock(10, now + 10)
        planned = measure("plan", scheduler.plan_next_round, now + 10, sizer, sizer)
        assert isinstance(planned, PlannedRound), planned
        measure("reserve", scheduler.reserve_round, round_id, planned.layout, 5000, now + 10)
        result = RoundResult(True, tuple(planned.layout.contributor_ids), planned.layout.holder_ids[::8])
        measure("finish", scheduler.finish_round, round_id, result, now + 11)
    return {name: median(values) for name, values in samples.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("hospital_counts", type=int, nargs="*", default=[40, 1000, 3000])
    parser.add_argument("--rate-sigma", type=float, default=0.3)
    parser.add_argument("--dead-fraction", type=float, default=0.0)
    arguments = parser.parse_args()
    for count in arguments.hospital_counts:
        steps = measure_steps(count, arguments.rate_sigma, arguments.dead_fraction)
        print(f"{count} hospitals, ms:", ", ".join(f"{name} {value:.1f}" for name, value in steps.items()))


if __name__ == "__main__":
    main()
