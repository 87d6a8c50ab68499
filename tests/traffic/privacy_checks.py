"""Checks the noise of the updates, and the sites' ledgers against what the unmasked sums have cost."""

import bisect
import hashlib
import math
from collections import Counter, defaultdict
from typing import NamedTuple

import numpy as np

from padsum.learning.privacy.accounting import compute_cost_limit
from padsum.protocol.log import RoundClosed
from padsum.protocol.round_messages import Response, Upload

# docs/privacy.md requires at least 1.56 steps. The estimate from n values has a relative deviation of 1 / sqrt(2 n).
MIN_NOISE_STEPS = 1.5
NOISE_TOLERANCE_DEVIATIONS = 7
# Of float32 values and their norms.
COST_TOLERANCE = 1e-4


class Release(NamedTuple):
    """One hospital's part of a closed round."""

    time: float
    account: tuple[str, str]
    cost: float
    is_in_final_log: bool
    is_repeat: bool = False


def find_repeated_uploads(transcript):
    """Return the (round ID, hospital ID) of each upload that a repeat of the feature statistic permits.

    Its plan has the list and the `site_count` of an earlier closed release, and its integers are those of that release.
    """
    updates, closed_rounds = transcript.recording.updates, [item.body for item in transcript.list_entries(RoundClosed)]
    return {
        (round_id, hospital_id)
        for first in closed_rounds
        if first.plan.site_count
        for round_id, plan in transcript.plans.items()
        if round_id > first.round_id and plan.site_count == first.plan.site_count
        if set(plan.layout.contributor_ids) == set(first.participant_ids)
        for hospital_id in first.participant_ids
        if (round_id, hospital_id) in updates and (first.round_id, hospital_id) in updates
        if np.array_equal(updates[round_id, hospital_id], updates[first.round_id, hospital_id])
    }


def list_new_sums(transcript):
    """Return the RoundClosed entries, except those that repeat an earlier one's whole list and every integer."""
    repeated_uploads = find_repeated_uploads(transcript)

    def is_repeat(body):
        is_whole = set(body.participant_ids) == set(body.plan.layout.contributor_ids)
        return is_whole and all((body.round_id, key) in repeated_uploads for key in body.participant_ids)

    return [entry for entry in transcript.list_entries(RoundClosed) if not is_repeat(entry.body)]


def check_noise(transcript, verdict):
    updates, repeated_uploads = transcript.recording.updates, find_repeated_uploads(transcript)
    counts = Counter(hashlib.sha256(update).digest() for key, update in updates.items() if key not in repeated_uploads)
    repeat_count = sum(counts.values()) - len(counts)
    verdict.expect("fresh noise", not repeat_count, f"{repeat_count} updates repeat an earlier one")
    for (round_id, hospital_id), update in updates.items():
        steps, tolerance = (
            np.sqrt(np.square(update, dtype=float).mean()),
            NOISE_TOLERANCE_DEVIATIONS / math.sqrt(2 * len(update)),
        )
        message = f"round_id={round_id}, hospital_id={hospital_id}: the update's deviation is {steps:.2f} steps"
        verdict.expect("noise", steps >= MIN_NOISE_STEPS * (1 - tolerance), message)


def check_statistics(transcript, verdict):
    """No hospital is in two different unmasked sums of the feature statistic."""
    updates = transcript.recording.updates

    def describe_sum(body):
        uploads = [(body.round_id, key) for key in body.participant_ids]
        return frozenset((key[1], bytes(updates[key]) if key in updates else key) for key in uploads)

    sums = {
        describe_sum(entry.body)
        for entry in transcript.list_entries(RoundClosed)
        if entry.body.plan.site_count and transcript.list_messages(Response, entry.body.round_id)
    }
    counts = Counter(hospital_id for uploads in sums for hospital_id, _ in uploads)
    repeated_ids = sorted(key for key, count in counts.items() if count > 1)
    verdict.expect("one feature statistic", not repeated_ids, f"hospital_ids={repeated_ids} are in two of them")


def list_releases(transcript, verdict):
    """Return them by hospital ID, in the order of their times."""
    recording, releases = transcript.recording, defaultdict(list)
    final_hashes = {entry.entry_hash for entry in transcript.final_log}
    new_round_ids = {entry.body.round_id for entry in list_new_sums(transcript)}
    for _, entry in sorted({entry.body.round_id: entry for entry in transcript.list_entries(RoundClosed)}.items()):
        body, is_in_final_log = entry.body, entry.entry_hash in final_hashes
        for hospital_id in body.participant_ids:
            update = recording.updates.get((body.round_id, hospital_id), b"")
            time, cost = recording.costs.get(hashlib.sha256(update).digest(), (None, None))
            message = f"round_id={body.round_id} lists hospital_id={hospital_id}, whose update has not passed the noise"
            if verdict.expect("noise", cost is not None, message) and cost:
                account = body.job_id, body.cost.split
                if body.round_id in new_round_ids:
                    releases[hospital_id].append(Release(time, account, cost, is_in_final_log))
                elif all(item.account != account for item in releases[hospital_id]):
                    # A job pays once for the statistic. One with a lower epsilon than the first pays its own bound.
                    uploads = transcript.list_messages(Upload, body.round_id)
                    time = min(item.time for item in uploads if item.hospital_id == hospital_id)
                    cost = min(cost, body.cost.max_cost)
                    releases[hospital_id].append(Release(time, account, cost, is_in_final_log, is_repeat=True))
    return {hospital_id: sorted(items) for hospital_id, items in releases.items()}


def check_ledgers(transcript, verdict):
    """Before each listed update and at the end, both copies of a ledger cover all listed updates of all jobs so far.

    A site that has lost every copy need not count the rounds that a recovery has taken from the log.
    """
    recording = transcript.recording
    for hospital_id, releases in list_releases(transcript, verdict).items():
        ledgers = [item for item in recording.ledgers if item.hospital_id == hospital_id]
        losses = (item for item in recording.operations if (item.name, item.number) == ("lose ledger", hospital_id))
        loss_times = [item.ended_at for item in losses]
        last_loss_time = max(loss_times, default=-math.inf)
        required_costs, spent_costs = Counter(), Counter()
        for time, account, cost, is_in_final_log, is_repeat in (*releases, Release(math.inf, ("", ""), 0.0, True)):
            spent_costs[account] += cost
            required_costs[account] += cost * (is_in_final_log or time > last_loss_time)
            if is_repeat:
                # The tap reads the ledger only when it adds noise, so the next update or the end shows this charge.
                continue
            ledger = ledgers[bisect.bisect_right(ledgers, time, key=lambda item: item.time) - 1]
            if time == math.inf:
                # The site may have lost files since its last update.
                if last_loss_time > releases[-1].time:
                    break
                ledger = ledger._replace(copies=ledger.copies[1:])
            deficits = {
                key: (costs.get(key, 0.0), value)
                for costs in ledger.copies
                for key, value in required_costs.items()
                if costs.get(key, 0.0) < value * (1 - COST_TOLERANCE)
            }
            message = f"hospital_id={hospital_id} at time={time:.3f} has (counted, spent) costs of {deficits}"
            verdict.expect("ledger covers costs", not deficits, message)
        for (job_id, split), cost in spent_costs.items():
            if cost:
                privacy = transcript.jobs[job_id].privacy
                limit = compute_cost_limit(privacy.epsilon, privacy.delta)
                message = f"hospital_id={hospital_id}, job_id={job_id}, {split=}: {cost=:.5g} exceeds {limit=:.5g}"
                verdict.expect("job budget", cost <= limit * (1 + COST_TOLERANCE), message)
