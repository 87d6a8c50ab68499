"""For each check, a change of a correct Recording that it must report. Each function changes a shallow copy."""

import numpy as np
from msgspec.structs import replace

from padsum.protocol.aggregate import decode_aggregate, encode_aggregate
from padsum.protocol.log import ReplicasChanged, RoundClosed, encode_body
from padsum.protocol.messages import Publish
from padsum.protocol.round_messages import Close, Confirm, Open, Response, Upload
from tests.traffic.recording import Operation

PLANTED_ERRORS = []


def plants(check_name):
    def register_error(plant_error):
        PLANTED_ERRORS.append((check_name, plant_error))
        return plant_error

    return register_error


def get_saved_entry(transcript):
    """Return the last published round of a job that has hospitals outside its cohort."""
    cohort_size = min(map(len, transcript.cohorts.values()))
    entries = [message.body.entry for message in transcript.list_messages(Publish)]
    return next(entry for entry in reversed(entries) if len(transcript.cohorts[entry.body.job_id]) == cohort_size)


def get_message(transcript, message_type):
    """Return the first message of that round from or to a listed hospital."""
    body = get_saved_entry(transcript).body
    messages = transcript.list_messages(message_type, body.round_id)
    return next(message for message in messages if message.hospital_id in body.participant_ids)


def add_message(recording, message, **changes):
    recording.messages = [*recording.messages, message._replace(body=replace(message.body, **changes))]


def change_messages(recording, transcript, message_type, change):
    """Replace that round's messages of one type by `change(message)`, or drop those for which it returns None."""
    selected_ids = set(map(id, transcript.list_messages(message_type, get_saved_entry(transcript).body.round_id)))
    messages = (change(message) if id(message) in selected_ids else message for message in recording.messages)
    recording.messages = list(filter(None, messages))


def change_bodies(recording, transcript, message_type, change):
    change_messages(recording, transcript, message_type, lambda message: message._replace(body=change(message.body)))


def change_pad(recording, transcript, change):
    key_id = get_message(transcript, Upload).body.manifest.key_ids[-1]
    recording.keys = [change(key) if key.key_id == key_id else key for key in recording.keys]


def change_entry(entry, **changes):
    return replace(entry, encoded_body=encode_body(replace(entry.body, **changes)))


def change_disks(recording, change):
    recording.disks = {name: change(disk) for name, disk in recording.disks.items()}


def delete_blobs(recording, digests):
    change_disks(recording, lambda disk: disk._replace(blobs={k: v for k, v in disk.blobs.items() if k not in digests}))


def get_outsider_id(transcript):
    cohort_ids = transcript.cohorts[get_saved_entry(transcript).body.job_id]
    return min({message.hospital_id for message in transcript.recording.messages} - cohort_ids)


def invert_byte(data):
    return bytes([data[0] ^ 1]) + data[1:]


@plants("P1 one plan")
def issue_second_plan(recording, transcript):
    message = get_message(transcript, Open)
    add_message(recording, message, plan=replace(message.body.plan, nonce_root=bytes(32)))


@plants("P1 one list")
def close_second_list(recording, transcript):
    message = get_message(transcript, Close)
    participant_ids = tuple(message.body.entry.body.participant_ids)[1:]
    add_message(recording, message, entry=change_entry(message.body.entry, participant_ids=participant_ids))


@plants("P1 one upload")
def send_second_manifest(recording, transcript):
    message = get_message(transcript, Upload)
    add_message(recording, message, manifest=replace(message.body.manifest, tags=b""))


@plants("P1 upload masked")
def mask_with_zeros(recording, transcript):
    change_pad(recording, transcript, lambda key: key._replace(material=bytes(len(key.material))))


@plants("P1 response")
def change_response(recording, transcript):
    change_bodies(recording, transcript, Response, lambda body: replace(body, payload=invert_byte(body.payload)))


@plants("P1 confirmations")
def respond_without_confirmations(recording, transcript):
    change_messages(recording, transcript, Confirm, lambda message: message if message.hospital_id < 4 else None)


@plants("P1 no plain secret")
def send_key_in_a_manifest(recording, transcript):
    message = get_message(transcript, Upload)
    key = transcript.drawn_keys[message.body.manifest.key_ids[0]]
    add_message(recording, message, manifest=replace(message.body.manifest, macs=key.material))


@plants("P1 no plain secret")
def send_update_in_a_manifest(recording, transcript):
    message = get_message(transcript, Upload)
    update = max(recording.updates.values(), key=np.count_nonzero)
    add_message(recording, message, manifest=replace(message.body.manifest, macs=update.astype(np.int8).tobytes()))


@plants("P2 one delivery per end")
def fetch_key_twice(recording, transcript):
    recording.keys = [*recording.keys, next(key for key in recording.keys if not key.is_drawn)]


@plants("P2 fresh key bytes")
def deliver_bytes_under_new_id(recording, transcript):
    recording.keys = [*recording.keys, next(iter(transcript.drawn_keys.values()))._replace(key_id=bytes(16))]


@plants("P2 one use in all jobs")
@plants("P2 key of this round")
def use_key_of_another_job(recording, transcript):
    job_id, uploads = get_saved_entry(transcript).body.job_id, transcript.list_messages(Upload)
    key_id = next(
        item for item in uploads if transcript.plans[item.body.round_id].job_id != job_id
    ).body.manifest.key_ids[0]
    message = get_message(transcript, Upload)
    key_ids = (key_id, *message.body.manifest.key_ids[1:])
    add_message(recording, message, manifest=replace(message.body.manifest, key_ids=key_ids))


@plants("P2 expiry")
def use_expired_key(recording, transcript):
    change_pad(recording, transcript, lambda key: key._replace(expires_at=key.time))


@plants("P3 one result")
def save_round_twice(recording, transcript):
    add_message(
        recording,
        transcript.list_messages(Publish)[0],
        entry=change_entry(get_saved_entry(transcript), model_digest=b""),
    )


@plants("P3 synced before saved")
def announce_before_majority_sync(recording, transcript):
    shown_at, entry = transcript.shown_entries[get_saved_entry(transcript).entry_hash]
    times = {name: shown_at + (index >= transcript.majority - 1) for index, name in enumerate(recording.disks)}
    recording.sync_times = recording.sync_times | {entry.body.aggregate_digest: times}


@plants("P3 synced before saved")
def announce_without_syncing_the_log(recording, transcript):
    recording.sync_times = recording.sync_times | {get_saved_entry(transcript).entry_hash: {}}


@plants("P3 replica counts")
@plants("P3 synced before saved")
def save_without_majority_of_five(recording, transcript):
    entry = get_saved_entry(transcript)
    joint_entry = replace(transcript.final_log[0], encoded_body=encode_body(ReplicasChanged((3, 5))))
    change_disks(recording, lambda disk: disk._replace(entries=[joint_entry, *disk.entries[1:]]))
    recording.sync_times = recording.sync_times | {
        entry.body.aggregate_digest: {"coordinator-0": 0, "coordinator-1": 0}
    }


@plants("P3 equal logs")
def fork_a_log(recording, transcript):
    name, disk = next(iter(recording.disks.items()))
    entries = [replace(disk.entries[0], wall_time=0.0), *disk.entries[1:]]
    recording.disks = recording.disks | {name: disk._replace(entries=entries)}


@plants("P3 entry kept")
def lose_saved_round(recording, transcript):
    index = get_saved_entry(transcript).index
    change_disks(recording, lambda disk: disk._replace(entries=disk.entries[: index - 1]))


@plants("P3 aggregate kept")
def lose_aggregate(recording, transcript):
    delete_blobs(recording, {get_saved_entry(transcript).body.aggregate_digest})


@plants("model rebuilds")
def prune_checkpoints_of_one_job(recording, transcript):
    job_id = get_saved_entry(transcript).body.job_id
    delete_blobs(recording, {digest for digest, (owner_id, _) in transcript.versions.items() if owner_id == job_id})


@plants("P4 stored versions")
def store_earlier_model(recording, transcript):
    recording.stored_models = [*recording.stored_models, *recording.stored_models]


@plants("P4 used versions")
def upload_under_earlier_model(recording, transcript):
    job_id = get_saved_entry(transcript).body.job_id
    digest = next(plan.model_digest for plan in transcript.plans.values() if plan.job_id == job_id)
    change_bodies(recording, transcript, Open, lambda body: replace(body, plan=replace(body.plan, model_digest=digest)))


@plants("P5 exact sum")
def save_wrong_sum(recording, transcript):
    body = get_saved_entry(transcript).body
    total = decode_aggregate(transcript.blobs[body.aggregate_digest]).copy()
    total[-1] += 1
    content = encode_aggregate(total, transcript.plans[body.round_id].checksum_context, np.zeros(5, np.uint16))
    recording.backup = recording.backup._replace(blobs=recording.backup.blobs | {body.aggregate_digest: content})


@plants("P5 listed uploads")
@plants("P6 list size")
def list_hospitals_without_uploads(recording, transcript):
    sender_ids = tuple(get_saved_entry(transcript).body.participant_ids)[:9]
    change_messages(recording, transcript, Upload, lambda item: item if item.hospital_id in sender_ids else None)


@plants("P7 thresholds")
def lower_threshold(recording, transcript):
    policy = recording.scenario.policy
    recording.scenario = replace(
        recording.scenario, policy=policy | {"min_participants": policy["min_participants"] + 1}
    )


@plants("P7 pad count")
def omit_pad(recording, transcript):
    message = get_message(transcript, Upload)
    add_message(recording, message, manifest=replace(message.body.manifest, key_ids=message.body.manifest.key_ids[1:]))


@plants("P7 pad size")
def expand_pad_from_seed(recording, transcript):
    change_pad(recording, transcript, lambda key: key._replace(material=key.material[:32]))


@plants("P7 spanning groups")
def omit_spanning_group(recording, transcript):
    change_bodies(recording, transcript, Close, lambda body: replace(body, groups=body.groups[1:]))


@plants("P7 key supply")
def overdraw_trunk(recording, transcript):
    supply = recording.scenario.key
    trunks = tuple(replace(trunk, bytes_per_s=0.001) for trunk in supply.trunks)
    recording.scenario = replace(recording.scenario, key=replace(supply, trunks=trunks))


@plants("cohort")
def publish_to_outsider(recording, transcript):
    message = transcript.list_messages(Publish)[0]._replace(hospital_id=get_outsider_id(transcript))
    add_message(recording, message, entry=get_saved_entry(transcript))


@plants("cohort")
def store_model_at_outsider(recording, transcript):
    digest, hospital_id = get_saved_entry(transcript).body.model_digest, get_outsider_id(transcript)
    recording.stored_models = [recording.stored_models[0]._replace(hospital_id=hospital_id, digest=digest)]


@plants("roster")
def lose_removal(recording, transcript):
    recording.operations = [*recording.operations, Operation("member remove", 0.0, 0.0, number=0)]


@plants("pause")
def ignore_stop(recording, transcript):
    operation = Operation("job stop", 0.0, 0.0, job_id=get_saved_entry(transcript).body.job_id)
    recording.operations = [*recording.operations, operation]


@plants("pause")
def ignore_site_pause(recording, transcript):
    operation = Operation("site pause", 0.0, 0.0, number=get_message(transcript, Upload).hospital_id)
    recording.operations = [*recording.operations, operation]


@plants("refusal")
def ignore_refusal(recording, transcript):
    hospital_id, job_id = get_message(transcript, Upload).hospital_id, get_saved_entry(transcript).body.job_id
    recording.operations = [
        *recording.operations,
        Operation("site refuse", 0.0, 0.0, job_id=job_id, number=hospital_id),
    ]


@plants("noise")
def halve_noise(recording, transcript):
    recording.updates = recording.updates | {(0, 0): np.resize(np.array([-1, 0, 1], np.int8), 1000)}


@plants("fresh noise")
def repeat_noise(recording, transcript):
    recording.updates = recording.updates | {(0, 0): next(iter(recording.updates.values()))}


@plants("one feature statistic")
def release_two_statistics(recording, transcript):
    def change_plan(entry):
        is_closed = isinstance(entry.body, RoundClosed)
        return change_entry(entry, plan=replace(entry.body.plan, site_count=12)) if is_closed else entry

    change_disks(recording, lambda disk: disk._replace(entries=list(map(change_plan, disk.entries))))


@plants("ledger covers costs")
def forget_costs_in_one_copy(recording, transcript):
    recording.ledgers = [ledger._replace(copies=[{}, ledger.copies[1]]) for ledger in recording.ledgers]


@plants("ledger covers costs")
@plants("job budget")
def send_updates_at_higher_weight(recording, transcript):
    recording.costs = {digest: (time, cost + 2) for digest, (time, cost) in recording.costs.items()}


@plants("model read")
def read_outdated_model(recording, transcript):
    job_id = get_saved_entry(transcript).body.job_id
    digest = next(plan.model_digest for plan in transcript.plans.values() if plan.job_id == job_id)
    read_at = recording.messages[-1].time
    operation = Operation("read model", read_at, read_at, job_id=job_id, digest=digest, is_current=True)
    recording.operations = [*recording.operations, operation]


@plants("required operation")
def fail_export(recording, transcript):
    recording.operations = [*recording.operations, Operation("read model", 0.0, 0.0, "pruned", is_required=True)]
