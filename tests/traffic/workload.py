"""The federation, the jobs and the timed faults of a seed."""

import random

from padsum.bench.scenario import Scenario
from padsum.config.toml import convert_table, merge_tables

MEAN_FAULT_GAP_S = 7.0
# Old and empty disks at coordinators are among the `disruptions`, which keep them to a minority.
TIMED_FAULTS = (
    *({"action": action, "target": "hospital", "count": 2} for action in ("kill", "pause", "partition", "wipe_disk")),
    {"action": "restore_old_disk", "target": "hospital", "count": 2, "age_s": 8},
    {"action": "disk_full", "target": "hospital"},
    {"action": "link_rate", "target": "link", "count": 12, "factor": 0},
    {"action": "corrupt_key", "target": "link", "count": 2},
    {"action": "partition", "target": "hospital", "count": 3, "peer": "leader"},
    *({"action": action, "target": "leader"} for action in ("kill", "pause", "partition", "disk_full")),
    *({"action": action, "target": "follower"} for action in ("kill", "pause", "partition")),
    {"action": "slow_disk", "target": "coordinator", "count": 2, "fsync_s": 0.1},
    {"action": "clock_skew", "target": "coordinator", "offset_s": -300},
    *({"action": action, "target": "key_server"} for action in ("kill", "pause")),
    {"action": "slow_network", "target": "hospital", "count": 2, "bytes_per_s": 20_000},
)
AGGREGATOR_FAULTS = tuple({"action": action, "target": "aggregator"} for action in ("kill", "pause", "partition"))


def draw_faults(generator, duration_s, has_aggregator):
    faults, at_s = [], 10.0
    while (at_s := at_s + generator.expovariate(1 / MEAN_FAULT_GAP_S)) < duration_s:
        fault = generator.choice(TIMED_FAULTS + AGGREGATOR_FAULTS * has_aggregator)
        # The longest outages of a hospital outlast its key.
        durations_s = (0.5, 3, 8, 35) if fault["target"] == "hospital" and fault["action"] == "pause" else (0.5, 3, 8)
        faults.append(fault | {"at_s": at_s, "duration_s": generator.choice(durations_s)})
    return faults


def build_scenario(seed, duration_s, hospital_count=18, overrides=None):
    """Four jobs share one device per site and a trunk. `fast` has a checkpoint every 25 s, and `slow` has none."""
    generator = random.Random(seed)
    threshold = 1 + (hospital_count >= 16)
    # A pad from a device takes at least 640 bytes, so the links would not sustain four rounds per second.
    has_devices = seed % 4 == 0
    fast_interval_s = 2 if has_devices else 0.25
    # Large uploads are added in threads, and large blobs are staged. The links then need more key.
    has_large_job = seed % 7 == 0 and not has_devices
    slow_job = (
        {"parameters": 1_200_000, "interval_s": 30} if has_large_job else {"parameters": 60_000, "interval_s": 12}
    )
    link_rate = 28_000 if has_large_job else 4000

    def draw_cohort(outsider_count):
        return sorted(generator.sample(range(hospital_count), hospital_count - outsider_count))

    outsider_count, trunk_size = (hospital_count - threshold - 10) // 2, hospital_count // 4
    trunk = {
        "side_a": list(range(trunk_size)),
        "side_b": list(range(trunk_size, hospital_count)),
        "bytes_per_s": 0.625 * link_rate * trunk_size * (hospital_count - trunk_size),
    }
    # Only links with their own capacity can be divided among further key servers.
    shared_capacity = {"site_bytes_per_s": 0.75 * link_rate * hospital_count, "trunk": [trunk]} if seed % 5 else {}
    table = {
        "name": "traffic",
        "seed": seed,
        "duration_s": duration_s,
        "federation": {
            "hospitals": hospital_count,
            "coordinators": generator.choice((3, 3, 5)),
            "aggregators": (aggregator_count := generator.choice((0, 0, 1))),
        },
        "network": {"round_trip_ms": generator.choice((1, 10))},
        "policy": {"collusion_threshold": threshold, "min_participants": 10 + threshold},
        "rounds": {"timeout_s": 8, "max_active_jobs": 4 if seed % 3 == 0 else 128},
        "learning": {"lifetime_epsilon": 500},
        "key": {
            "rate_bytes_per_s": link_rate,
            "lifetime_s": 90 if has_devices else 30,
            "initial_age_s": 20,
            "standard_only": has_devices,
            **shared_capacity,
        },
        "training": {"duration_s": 0.05, "duration_sigma": 0.5},
        "jobs": [
            {
                "name": "fast",
                "parameters": 500,
                "interval_s": fast_interval_s,
                "hospital_ids": draw_cohort(outsider_count),
            },
            {"name": "slow", **slow_job, "hospital_ids": draw_cohort(outsider_count)},
            {
                "name": "bulk",
                "parameters": 20_000,
                "interval_s": 1 if has_large_job else 0,
                "hospital_ids": draw_cohort(outsider_count // 2),
            },
            {"name": "roster", "parameters": 3000, "interval_s": 2},
        ],
        "fault": draw_faults(generator, duration_s, aggregator_count > 0),
        "dropout": [{"count": generator.choice((0, 0, 1)), "duration_s": 0.1}],
    }
    return convert_table(merge_tables(table, overrides or {}), Scenario, f"traffic seed={seed}")
