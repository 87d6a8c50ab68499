"""Compares the striped planner, in virtual time, with a linear program on the same links.

Usage: python benchmarks/planner_bound.py [--hospitals 40] [--seeds 3] [--no-bound] [NETWORK ...]
"""

import argparse

import numpy as np
from scipy import sparse
from scipy.optimize import linprog

from padsum.masking.policy import create_policy
from padsum.scheduling.settings import RoundSettings
from padsum.scheduling.simulation import Dropouts, Environment, Simulation

DURATION_S = 180
NETWORKS = ("uniform", "uneven", "skewed", "dead", "half", "regions", "two_regions", "sites", "distance")


def compute_pad_bytes(contributor_count, holder_count, stripe_count):
    """Return the pad of 150,000 values at 6.6 bits, so that results do not change with the field."""
    return 123_000 // stripe_count + 110


def draw_rates(network, count, generator):
    sigma = {"uniform": 0, "uneven": 0.6, "skewed": 1.2}.get(network, 0.3)
    rates = 10_000 * generator.lognormal(0, sigma, (count, count))
    rates *= generator.random(rates.shape) >= {"uneven": 0.028, "dead": 0.2, "half": 0.5}.get(network, 0)
    if region_count := {"regions": 3, "two_regions": 2}.get(network):
        regions = np.arange(count) * region_count // count
        rates[regions != regions[:, None]] *= 0.1
    elif network == "sites":
        factors = generator.lognormal(0, 0.6, count)
        rates *= factors * factors[:, None]
    elif network == "distance":
        # Sites in a square of 100 km, 0.2 dB per km, and no key beyond 80 km.
        positions_km = 100 * generator.random((count, 2))
        distances_km = np.linalg.norm(positions_km - positions_km[:, None], axis=2)
        rates *= 10 ** (1 - distances_km / 50) * (distances_km < 80)
    return np.triu(rates, 1) + np.triu(rates, 1).T


def solve_upload_rate(rates, threshold, spare_count, skip_limit):
    """Return the most uploads per second with divisible pads, every hospital a holder, and no margin on the slack.

    The variables are per second: the pads of each direction of each link, each sender's uploads, and the rounds.
    """
    count = len(rates)
    senders, holders = np.nonzero(1 - np.eye(count))
    directions = np.arange(len(senders))
    links, link_indexes = np.unique(
        np.minimum(senders, holders) * count + np.maximum(senders, holders), return_inverse=True
    )
    by_link = sparse.coo_array((np.ones(len(senders)), (link_indexes, directions)))
    by_sender = sparse.coo_array((np.ones(len(senders)), (senders, directions)))
    min_pad_count = count - 1 - skip_limit
    constraints = sparse.block_array(
        [
            [by_link, None, None],
            [sparse.eye_array(len(senders)), -by_sender.T, None],
            [None, sparse.eye_array(count), -np.ones((count, 1))],
            [-by_sender, min_pad_count * sparse.eye_array(count), None],
            [-np.ones((1, len(senders))), np.full((1, count), min_pad_count), [[(threshold + 1) * skip_limit]]],
        ]
    )
    limits = np.zeros(constraints.shape[0])
    limits[: len(links)] = rates.flat[links] / compute_pad_bytes(
        count, count, count - spare_count - threshold - skip_limit
    )
    costs = np.concatenate([np.zeros(len(senders)), -np.ones(count), [0]])
    return -linprog(costs, constraints, limits).fun


def compute_bound(rates, threshold, dropout_count):
    """Return updates per hour. A quarter of the dropouts draw no key, and half are not listed."""
    count, spare_count = len(rates), dropout_count + 1
    skip_limits = range(count - spare_count - threshold)
    upload_rate = max(solve_upload_rate(rates, threshold, spare_count, skip_limit) for skip_limit in skip_limits)
    return 3600 * upload_rate * (count - dropout_count / 2) / (count - dropout_count / 4)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("networks", nargs="*", default=NETWORKS)
    parser.add_argument("--hospitals", type=int, default=40)
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--no-bound", action="store_true")
    arguments = parser.parse_args()
    count, policy = arguments.hospitals, create_policy(arguments.hospitals)
    print(
        "| Network | Seed | Updates/h | Of the bound | Participants | Least included | Lost rounds | Longest gap, s |"
    )
    print("|---" * 8 + "|")
    for network in arguments.networks:
        for seed in range(arguments.seeds):
            rates = draw_rates(network, count, np.random.default_rng([NETWORKS.index(network), seed]))
            environment = Environment(rates, round_s=0.15, dropouts=(Dropouts(count // 8),))
            simulation = Simulation(policy, RoundSettings(interval_s=0), compute_pad_bytes, environment, seed)
            simulation.run_until(lambda state: state.now >= DURATION_S)
            saved = [item for item in simulation.rounds if item.participant_ids]
            inclusions = np.bincount([i for item in saved for i in item.participant_ids], minlength=count)
            update_rate = 3600 * inclusions.sum() / simulation.now
            bound = np.nan if arguments.no_bound else compute_bound(rates, policy.collusion_threshold, count // 8)
            gap_s = np.diff([0, *(item.opened_at for item in saved), simulation.now]).max()
            shares = inclusions / max(len(saved), 1)
            print(
                f"| {network} | {seed} | {update_rate:,.0f} | {update_rate / max(bound, 1):.0%} | {shares.sum():.1f} | "
                f"{shares.min():.0%} | {len(simulation.rounds) - len(saved)} of {len(simulation.rounds)} | "
                f"{gap_s:.1f} |",
                flush=True,
            )


if __name__ == "__main__":
    main()
