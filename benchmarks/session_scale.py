"""Reports the leader's CPU time for a failover and for single inputs, by the number of jobs.

OPENBLAS_NUM_THREADS=1 python -m benchmarks.session_scale [--hospitals 1000] [--jobs 100] [--cohort 100] [--ended 0]

The hospitals are only messages, and no round opens. The times include the encoding of the replies.
"""

import argparse
import random
import time

from padsum.masking.policy import create_policy
from padsum.protocol import messages
from padsum.protocol.costs import JobCosts, PrivacyCosts, SplitCosts
from padsum.protocol.history import ModelHistory
from padsum.protocol.leader.effects import Send
from padsum.protocol.leader.machine import Leader
from padsum.protocol.log import JobState, LogState
from padsum.protocol.roster import Member, Roster, sign_roster
from padsum.scheduling.settings import RoundSettings
from tests.protocol.jobs import JobModel
from tests.protocol.scripting import AUTHORITY

HELLOS_PER_POLL = 10
INPUT_COUNT = 2000


def create_state(options):
    generator, hospital_ids = random.Random(0), range(options.hospitals)
    members = tuple(Member(key, f"hospital-{key}", AUTHORITY.public_key) for key in hospital_ids)
    jobs, costs = {}, {}
    for index in range(options.ended + options.jobs):
        job_id, cohort_ids = f"{index:032x}", tuple(sorted(generator.sample(hospital_ids, options.cohort)))
        splits = {"train": SplitCosts(1.0, dict.fromkeys(cohort_ids, 0.5))}
        costs[job_id] = JobCosts("closed" if index < options.ended else "open", 2.0, splits)
        if index >= options.ended:
            jobs[job_id] = JobState("running", cohort_ids=cohort_ids)
    signed_roster = sign_roster(Roster("test", 1, members, (), options.hospitals), AUTHORITY)
    return LogState(jobs=jobs, signed_roster=signed_roster, privacy_costs=PrivacyCosts(costs))


def poll_leader(leader):
    """Return the bytes that the poll sends."""
    sends = (effect for effect in leader.poll(0.0) if isinstance(effect, Send))
    return sum(len(messages.encode_message(send.message)) * len(send.hospital_ids) for send in sends)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hospitals", type=int, default=1000)
    parser.add_argument("--jobs", type=int, default=100)
    parser.add_argument("--cohort", type=int, default=100, help="hospitals per job")
    parser.add_argument("--ended", type=int, default=0, help="earlier jobs with privacy costs")
    options = parser.parse_args()
    state = create_state(options)
    histories = {job_id: ModelHistory(JobModel(job_id=job_id)) for job_id in state.jobs}
    requests = {job_id: messages.Subscribe(job_id, 1, item.model.digest) for job_id, item in histories.items()}
    costs_digest = messages.compute_costs_digest(state.privacy_costs.jobs)
    hellos = [
        messages.Hello(
            1,
            bytes(16),
            True,
            1,
            tuple(requests[key] for key, job in state.jobs.items() if job.has_member(index)),
            costs_digest=costs_digest,
        )
        for index in range(options.hospitals)
    ]
    started_at, sent_bytes = time.process_time(), 0
    leader = Leader(1, state, histories, {}, create_policy(options.hospitals), RoundSettings(), 0.0)
    leader.is_scheduling_paused = True
    for hospital_id, hello in enumerate(hellos):
        leader.handle_hello(hospital_id, hello, 0.0)
        sent_bytes += poll_leader(leader) if hospital_id % HELLOS_PER_POLL == 0 else 0
    while size_bytes := poll_leader(leader):
        sent_bytes += size_bytes
    print(f"failover: {time.process_time() - started_at:.3f} s, {sent_bytes / 1e6:.2f} MB")
    job_id, started_at = state.latest_job_id, time.process_time()
    for index in range(INPUT_COUNT):
        status = messages.Status(job_id, 0, job_id, is_ready=bool(index % 2))
        leader.handle_message(state.jobs[job_id].cohort_ids[0], status, 0.0)
        poll_leader(leader)
    print(f"a Status and its poll: {1e6 * (time.process_time() - started_at) / INPUT_COUNT:.0f} us")


if __name__ == "__main__":
    main()
