"""Checks which sums and models each hospital gets, and in which order."""

import math
from collections import defaultdict

from padsum.protocol.log import RosterChanged, RoundSaved
from padsum.protocol.messages import BlobPart, JobAccepted, JobOffer, ModelSnapshot, Publish
from padsum.protocol.round_messages import Upload

# From the leader to the first of a round's members.
MAX_OPEN_DELAY_S = 1.0


def check_cohorts(transcript, verdict):
    job_ids = {digest: job_id for digest, (job_id, _) in transcript.versions.items()}
    job_ids |= {entry.body.aggregate_digest: entry.body.job_id for entry in transcript.list_entries(RoundSaved)}
    cases = {
        (item.hospital_id, job_ids.get(item.digest), "stored a model") for item in transcript.recording.stored_models
    }
    for message_type in (JobOffer, ModelSnapshot, Publish, JobAccepted, BlobPart):
        for _, hospital_id, _, body in transcript.list_messages(message_type):
            job_id = job_ids.get(body.digest, body.job_id) if message_type is BlobPart else body.job_id
            cases.add((hospital_id, job_id, f"received a {message_type.__name__}"))
    for message in transcript.list_messages(Upload):
        plan = transcript.plans.get(message.body.round_id)
        cases.add((message.hospital_id, plan and plan.job_id, "sent an Upload"))
    for hospital_id, job_id, action in cases:
        if job_id:
            is_member = hospital_id in transcript.cohorts.get(job_id, ())
            verdict.expect("cohort", is_member, f"hospital_id={hospital_id} has {action} of job_id={job_id}")


def check_removals(transcript, verdict):
    """A round that is saved after a removal neither lists that hospital, nor is published to it."""
    recipient_ids, member_ids, removed_ids = defaultdict(set), set(), set()
    for message in transcript.list_messages(Publish):
        recipient_ids[message.body.entry.entry_hash].add(message.hospital_id)
    for entry in transcript.final_log:
        if isinstance(body := entry.body, RosterChanged):
            removed_ids |= member_ids - body.signed_roster.roster.hospital_ids
            member_ids = set(body.signed_roster.roster.hospital_ids)
        elif isinstance(body, RoundSaved):
            former_ids = (set(body.participant_ids) - member_ids) | (recipient_ids[entry.entry_hash] & removed_ids)
            verdict.expect("roster", not former_ids, f"round_id={body.round_id} includes hospital_ids={former_ids}")
    for operation in transcript.recording.operations:
        if operation.name == "member remove" and not operation.error:
            is_removed = operation.number not in member_ids
            verdict.expect("roster", is_removed, f"the removed hospital_id={operation.number} is a member again")


def check_pauses(transcript, verdict):
    """A paused site sends no update. A paused or stopped job saves no round that it has opened since."""
    operations = transcript.recording.operations
    for index, pause in enumerate(operations):
        if pause.error or pause.name not in ("site pause", "job pause", "job stop"):
            continue
        # A restore may undo a pause.
        names = ("site resume",) if pause.name == "site pause" else ("job resume", "lose disks")
        ends = (item for item in operations[index:] if item.name in names and item.job_id in ("", pause.job_id))
        ended_at = math.inf if pause.name == "job stop" else min((item.started_at for item in ends), default=math.inf)
        if pause.name == "site pause":
            times = [item.time for item in transcript.list_messages(Upload) if item.hospital_id == pause.number]
        else:
            bodies = (entry.body for entry in transcript.list_entries(RoundSaved) if entry.body.job_id == pause.job_id)
            times = [transcript.open_times.get(body.round_id, 0.0) for body in bodies]
        # A plan from before the pause may arrive late, but one from after the resumption cannot arrive early.
        delay_s = 0.0 if pause.name == "site pause" else MAX_OPEN_DELAY_S
        count = sum(pause.ended_at + delay_s < time < ended_at for time in times)
        verdict.expect("pause", not count, f"{count} uploads or rounds follow {pause}")


def check_refusals(transcript, verdict):
    """Until it approves, a site sends no update to a job that it has refused, and stores none of its later models."""
    recording = transcript.recording
    saved_bodies = {entry.body.model_digest: entry.body for entry in transcript.list_entries(RoundSaved)}
    for index, refusal in enumerate(recording.operations):
        if refusal.error or refusal.name != "site refuse":
            continue
        site_job = refusal.number, refusal.job_id
        ends = (item for item in recording.operations[index:] if item.name == "site approve")
        ended_at = min((item.started_at for item in ends if (item.number, item.job_id) == site_job), default=math.inf)
        count = sum(
            refusal.ended_at < item.time < ended_at
            for item in transcript.list_messages(Upload)
            if (plan := transcript.plans.get(item.body.round_id)) and (item.hospital_id, plan.job_id) == site_job
        )
        count += sum(
            refusal.ended_at + MAX_OPEN_DELAY_S < transcript.open_times.get(body.round_id, 0.0) < item.time < ended_at
            for item in recording.stored_models
            if (body := saved_bodies.get(item.digest)) and (item.hospital_id, body.job_id) == site_job
        )
        verdict.expect("refusal", not count, f"{count} uploads or stored models follow {refusal}")


def check_versions(transcript, verdict):
    """The models that a hospital stores never go back, nor do those under which it uploads. Restarts are included."""
    stored_models = [(item.hospital_id, item.digest) for item in transcript.recording.stored_models]
    # An upload may be repeated after that of a later round, so only its first copy counts.
    uploads = dict.fromkeys((item.hospital_id, item.body.round_id) for item in transcript.list_messages(Upload))
    plans = transcript.plans
    used_models = [(hospital_id, plans[key].model_digest) for hospital_id, key in uploads if key in plans]
    for check_name, models in (("P4 stored versions", stored_models), ("P4 used versions", used_models)):
        positions = {}
        for hospital_id, digest in models:
            job_id, candidates = transcript.versions.get(digest, (None, ()))
            previous = positions.get((hospital_id, job_id), (0, 0))
            position = min((item for item in candidates if item >= previous), default=None)
            message = f"hospital_id={hospital_id}, job_id={job_id}: a model of {sorted(candidates)} follows {previous}"
            if verdict.expect(check_name, position, message):
                positions[hospital_id, job_id] = position
