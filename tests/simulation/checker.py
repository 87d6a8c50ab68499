"""Checks P1 to P7 from the frames on the network, the disks and the key servers' records. It imports no protocol code.

Only two inputs come from the product: its VersionShown and VersionAdopted events, which are how a hospital shows a
version, and the arguments of `consume_pads`.
"""

import hashlib
import itertools
from collections import Counter, defaultdict
from dataclasses import dataclass, field

import msgspec

from padsum.audit.replicas import parse_aggregate
from padsum.masking.coder import get_payload_size
from padsum.masking.layout import Layout, build_scheme
from padsum.masking.policy import Policy
from padsum.masking.segments import choose_vector_format
from padsum.masking.task import Task
from tests.masking.rank import is_spanning
from tests.support.keys import is_withheld

MIN_SUM_SIZE = 10
CHECK_PRIME = 65521
# A masked payload of this size is all zeros with a probability below 2**-50.
MIN_RANDOM_PAYLOAD_BYTES = 8


# These carry a job's sums or models.
DATA_MESSAGE_TYPES = ("Publish", "ModelSnapshot", "JobAccepted", "BlobPart")


@dataclass(frozen=True)
class Cohort:
    """`excluded_ids` are the members whose own limits refuse the job."""

    member_ids: frozenset
    excluded_ids: frozenset = frozenset()


@dataclass
class Round:
    plan: dict
    opened_at: float
    participant_ids: list | None = None
    # By hospital ID.
    updates: dict = field(default_factory=dict)
    uploads: dict = field(default_factory=dict)
    responses: dict = field(default_factory=dict)
    groups: tuple = ()
    confirmed_ids: set = field(default_factory=set)

    @property
    def job_id(self):
        return self.plan["job_id"]


@dataclass
class HospitalMemory:
    """What the checker knows about one hospital process."""

    # By plan hash.
    updates: dict = field(default_factory=dict)
    # By round ID: the pads that peers drew, as a mapping from symbols to key ID, and those in the response.
    fetched_key_ids: dict = field(default_factory=lambda: defaultdict(dict))
    consumed_key_ids: dict = field(default_factory=lambda: defaultdict(list))
    buffers_by_round: dict = field(default_factory=lambda: defaultdict(list))


class Checker:
    def __init__(self, timeline, collusion_threshold, min_participants, keys, replicas):
        """`replicas` has the present `coordinators`, and `get_replica_counts`."""
        self.rounds = {}
        # By job ID, as the operator has chosen it. Any other job has the whole roster.
        self.cohorts = {}
        # Round ID -> the published RoundSaved body, and the aggregate's bytes.
        self.saved_rounds, self.aggregates = {}, {}
        self.saved_indexes = {}
        self.forgotten_round_count = 0
        # Never cleared: a lagging hospital may show a round that was saved before a forced recovery.
        self._ever_saved_round_ids = set()
        # An operator has permitted the deletion of earlier aggregates.
        self.first_kept_round_id = 0
        # By machine name, so a second copy of a hospital has its own, and then by job ID.
        self.shown_round_ids = defaultdict(Counter)
        self._timeline, self._keys, self._replicas = timeline, keys, replicas
        self._threshold, self._min_participants = collusion_threshold, min_participants
        self._memories = defaultdict(HospitalMemory)
        self._use_counts, self._key_job_ids = Counter(), {}
        # A real job's start or change gives the last round's ID another model. These are those IDs and digests.
        self.changed_versions = set()
        # By round ID and job ID, since a new job's first version has the round ID of the latest version of any job.
        self._model_digests = defaultdict(dict)
        self._saved_terms, self._beacons = {}, {}
        # By term and job ID: the rounds that its leader has closed, and the last that its messages show as ended.
        self._closed_round_ids, self._ended_round_ids = defaultdict(set), defaultdict(int)
        # When each round was first published, and when each hospital process sent its first Hello to each process.
        self._saved_times, self._hello_times = {}, {}
        # By hospital process with only unconfirmed Hello messages: the last round saved before the first of them.
        self._min_acceptance_round_ids = {}

    @property
    def _replica_disks(self):
        return [machine.disk for machine in self._replicas.coordinators]

    def require(self, condition, promise, detail):
        if not condition:
            self._timeline.report_violation(promise, detail)
        return condition

    def observe_update(self, process, plan_hash, update):
        updates = self._memories[process].updates
        self.require(
            all(update is not other for other in updates.values()),
            "P1",
            f"{process.machine.name} masks an update twice",
        )
        self.require(plan_hash not in updates, "P1", f"{process.machine.name} takes two updates for one plan")
        updates[plan_hash] = update

    def observe_delivery(self, process, round_id, buffers):
        self._memories[process].buffers_by_round[round_id] += buffers

    def observe_consumption(self, process, key_ids, pad_symbols):
        """One call converts the pads of one upload or one fetch, so its pads share a round and a direction."""
        name, node_id = process.machine.name, process.machine.node_id
        if not self.require(all(key_id in self._keys for key_id in key_ids), "P7", f"{name} uses a pad from no link"):
            return
        keys = {key_id: self._keys[key_id] for key_id in key_ids}
        purposes = {(key.round_id, key.recipient_id == node_id) for key in keys.values()}
        self.require(len(purposes) <= 1, "P2", f"{name} mixes pads with (round_id, is_fetched) in {sorted(purposes)}")
        for key_id, symbols in zip(key_ids, pad_symbols, strict=True):
            if keys[key_id].recipient_id == node_id:
                self._memories[process].fetched_key_ids[keys[key_id].round_id][b"".join(symbols)] = key_id
                self._memories[process].buffers_by_round[keys[key_id].round_id] += symbols

    def observe_subtraction(self, process, round_id, pad_symbols):
        memory = self._memories[process]
        key_ids = [memory.fetched_key_ids[round_id].get(b"".join(symbols)) for symbols in pad_symbols]
        if self.require(all(key_ids), "P2", f"{process.machine.name} subtracts a pad not fetched in {round_id=}"):
            memory.consumed_key_ids[round_id] = key_ids

    def observe_version(self, process, job_id, round_id, model_digest, *, is_shown):
        name = process.machine.name
        previous_id = self.shown_round_ids[name][job_id]
        is_ordered = round_id > previous_id if is_shown else round_id >= previous_id
        self.require(is_ordered, "P4", f"{name} has round_id={round_id} after it showed round_id={previous_id}")
        is_changed = not is_shown and (round_id, model_digest) in self.changed_versions
        is_consistent = is_changed or self._model_digests[round_id].setdefault(job_id, model_digest) == model_digest
        self.require(is_consistent, "P4", f"{name} has another model for round_id={round_id}")
        if is_shown:
            is_saved = round_id in self._ever_saved_round_ids and self.rounds[round_id].job_id == job_id
            self.require(is_saved, "P3", f"{name} shows round_id={round_id}, which is not saved")
            self.shown_round_ids[name][job_id] = round_id

    def get_shown_round_id(self, machine, job_id=None):
        """Without `job_id`, return the latest of any job."""
        round_ids = self.shown_round_ids[machine.name]
        return max(round_ids.values(), default=0) if job_id is None else round_ids[job_id]

    def is_round_seen(self, round_id):
        """Return whether any hospital has adopted or shown that version."""
        return round_id in self._model_digests

    def observe_recipient(self, recipient, message):
        """Call this for each hospital that gets `message`."""
        if (message_type := message["type"]) in (*DATA_MESSAGE_TYPES, "JobOffer"):
            job_id = message["entry"]["body"]["job_id"] if message_type == "Publish" else message["job_id"]
            detail = f"{recipient.machine.name} gets a {message_type}"
            self._check_members([recipient.machine.node_id], job_id, detail, may_refuse=message_type == "JobOffer")

    def observe_message(self, sender, recipient, message):
        if message["type"] == "Hello":
            self._hello_times.setdefault((sender, recipient, message["term"]), self._timeline.now)
        match message["type"]:
            case "Hello" if message["is_confirmed"]:
                self._min_acceptance_round_ids[sender] = 0
            case "Hello":
                self._min_acceptance_round_ids.setdefault(sender, max(self.saved_rounds, default=0))
            case "Beacon":
                self._beacons[sender] = message
            case "Open":
                self._check_plan(message["plan"])
            case "Upload":
                self._check_upload(sender, message)
            case "Close":
                (round_ := self.rounds[message["round_id"]]).groups = message["groups"]
                self._closed_round_ids[self._beacons[sender]["term"], round_.job_id].add(message["round_id"])
                self._check_list(message["entry"]["body"])
            case "Confirm":
                self.rounds[message["round_id"]].confirmed_ids.add(sender.machine.node_id)
            case "Response":
                self._check_response(sender, message)
            case "Abandon":
                self._end_rounds(sender, message["job_id"], message["round_id"])
            case "Publish":
                self._end_rounds(sender, message["entry"]["body"]["job_id"], message["entry"]["body"]["round_id"])
                self._check_saved_round(message["entry"])
            case "SessionAccepted":
                self._check_fence(recipient, message["version_position"][0])
            case "JobAccepted":
                self._check_fence(recipient, message["version"]["round_id"], message["job_id"])
                self._check_acceptance(sender, recipient, message)
            case "Status":
                self.check_destruction(sender, message["job_id"], message["ended_round_id"])

    def forget_saved_rounds(self):
        """Release the rounds so far from P3, after a loss of disks beyond what it promises to survive."""
        self.forgotten_round_count += len(self.saved_rounds)
        for records in (self.saved_rounds, self.aggregates, self._saved_terms, self._min_acceptance_round_ids):
            records.clear()

    def check_final_models(self, steps_by_job):
        """A job's steps are the (round_id, aggregate) pairs of its model at the last leader."""
        applied_ids = {round_id for steps in steps_by_job.values() for round_id, _ in steps}
        lost_ids = self.saved_rounds.keys() - applied_ids
        self.require(not lost_ids, "P3", f"the final model lacks the saved round_ids={sorted(lost_ids)}")
        for job_id, steps in steps_by_job.items():
            for round_id, values in steps:
                round_ = self.rounds[round_id]
                self.require(round_.job_id == job_id, "P5", f"the model of {job_id=} has another job's {round_id=}")
                self._check_sum(round_id, round_.participant_ids, values)
        for round_id, aggregate in self.aggregates.items():
            copy_count = sum(aggregate in disk.files.values() for disk in self._replica_disks)
            is_majority = 2 * copy_count > len(self._replica_disks)
            is_released = round_id < self.first_kept_round_id
            self.require(is_majority or is_released, "P3", f"round_id={round_id} ends with copy_count={copy_count}")

    def check_destruction(self, process, job_id, ended_round_id):
        """`process` must have zeroed its pads of the job's rounds up to `ended_round_id`."""
        buffers_by_round = self._memories[process].buffers_by_round
        for round_id in [
            key for key in buffers_by_round if key <= ended_round_id and self.rounds[key].job_id == job_id
        ]:
            self._memories[process].fetched_key_ids.pop(round_id, None)
            is_zeroed = not any(map(any, buffers_by_round.pop(round_id)))
            self.require(is_zeroed, "P2", f"{process.machine.name} keeps key of the ended round_id={round_id}")

    def _check_members(self, hospital_ids, job_id, detail, *, may_refuse=False):
        if (cohort := self.cohorts.get(job_id)) is not None:
            permitted_ids = cohort.member_ids if may_refuse else cohort.member_ids - cohort.excluded_ids
            self.require(permitted_ids.issuperset(hospital_ids), "cohort", f"{detail} of {job_id=}, with {cohort}")

    def _is_leader(self, sender):
        return sender.machine.certificate_name == f"coordinator-{self._beacons[sender]['leader_id']}"

    def _end_rounds(self, sender, job_id, ended_round_id):
        if self._is_leader(sender):
            key = self._beacons[sender]["term"], job_id
            self._ended_round_ids[key] = max(self._ended_round_ids[key], ended_round_id)

    def _check_plan(self, plan):
        round_id, policy = plan["round_id"], plan["policy"]
        round_ = self.rounds.setdefault(round_id, Round(plan, self._timeline.now))
        self.require(round_.plan == plan, "P3", f"the log has lost the first plan of round_id={round_id}")
        is_kept = (
            policy["collusion_threshold"] >= self._threshold and policy["min_participants"] >= self._min_participants
        )
        self.require(is_kept, "P7", f"round_id={round_id} has policy={policy}")

    def _check_upload(self, process, upload):
        hospital_id, round_id = process.machine.node_id, upload["round_id"]
        round_, label = self.rounds[round_id], f"the upload of {process.machine.name} in round_id={round_id}"
        if hospital_id in round_.uploads:
            self.require(round_.uploads[hospital_id] == upload, "P1", f"{label} differs from an earlier one")
            return
        round_.uploads[hospital_id], round_.updates[hospital_id] = (
            upload,
            self._memories[process].updates[upload["manifest"][0]],
        )
        self._check_members([hospital_id], round_.job_id, label)
        key_ids = upload["manifest"][3]
        self._check_mask(round_.plan, upload["payload"], sum(map(is_withheld, key_ids)), label)
        if not self.require(all(key_id in self._keys for key_id in key_ids), "P7", f"{label} has a pad from no link"):
            return
        self._check_use(process, round_id, key_ids, label)
        layout = round_.plan["layout"]
        if layout["scheme"] == "striped":
            skip_count = len(set(layout["holder_ids"]) - {hospital_id} - self._get_recipient_ids(upload))
            self.require(skip_count <= layout["skip_limit"], "P7", f"{label} has skip_count={skip_count}")

    def _check_list(self, body):
        round_ = self.rounds[body["round_id"]]
        is_unique = round_.participant_ids in (None, read_ids(body["participant_ids"]))
        self.require(is_unique, "P1", f"round_id={body['round_id']} has two participant lists")
        round_.participant_ids = read_ids(body["participant_ids"])

    def _check_response(self, process, response):
        holder_id, round_id = process.machine.node_id, response["round_id"]
        round_, label = self.rounds[round_id], f"the response of {process.machine.name} in round_id={round_id}"
        if holder_id in round_.responses:
            self.require(round_.responses[holder_id] == response, "P1", f"{label} differs from an earlier one")
            return
        listed_ids, layout = set(round_.participant_ids or ()), round_.plan["layout"]
        is_large = len(listed_ids & round_.uploads.keys()) >= max(MIN_SUM_SIZE, self._min_participants)
        if not self.require(is_large, "P6", f"{label} unmasks participant_ids={sorted(listed_ids)}"):
            return
        is_confirmed = 2 * len(round_.confirmed_ids) > len(layout["holder_ids"]) + self._threshold
        self.require(is_confirmed, "P1", f"{label} follows only {len(round_.confirmed_ids)} confirmations")
        if not round_.responses:
            self.require(self._is_list_safe(round_), "P7", f"{label} unmasks a list with too few links")
        round_.responses[holder_id] = response
        self._check_mask(round_.plan, response["payload"], 0, label)
        key_ids = self._memories[process].consumed_key_ids[round_id]
        self._check_use(process, round_id, key_ids, label)
        expected_ids = [key for key in listed_ids if holder_id in self._get_recipient_ids(round_.uploads[key])]
        sender_ids = sorted(self._keys[key_id].sender_id for key_id in key_ids)
        self.require(sender_ids == sorted(expected_ids), "P1", f"{label} has the pads of sender_ids={sender_ids}")

    def _is_list_safe(self, round_):
        """Striped: T + 1 disjoint groups are spanning. Graph: no T participants disconnect the others."""
        layout, listed_ids = round_.plan["layout"], set(round_.participant_ids)
        recipients = {key: self._get_recipient_ids(round_.uploads[key]) for key in listed_ids}
        if layout["scheme"] == "striped":
            member_ids = [key for group in round_.groups for key in group]
            zeros = {
                key: [point for point, holder_id in enumerate(layout["holder_ids"]) if holder_id not in ids | {key}]
                for key, ids in recipients.items()
            }
            task = msgspec.convert(round_.plan["task"], Task)
            vector_format = choose_vector_format(
                task, len(read_ids(layout["contributor_ids"])), len(layout["holder_ids"])
            )
            return (
                len(round_.groups) > self._threshold
                and len(listed_ids.intersection(member_ids)) == len(member_ids)
                and all(
                    is_spanning([zeros[key] for key in group], layout["skip_limit"], prime)
                    for group in round_.groups
                    for prime in (vector_format.field.prime, CHECK_PRIME)
                )
            )
        neighbors = {
            key: ids | {other for other in listed_ids if key in recipients[other]} for key, ids in recipients.items()
        }
        for colluder_ids in itertools.combinations(listed_ids, self._threshold):
            unreached_ids = listed_ids.difference(colluder_ids)
            frontier = [unreached_ids.pop()]
            while frontier and unreached_ids:
                reached_ids = neighbors[frontier.pop()] & unreached_ids
                unreached_ids -= reached_ids
                frontier += reached_ids
            if unreached_ids:
                return False
        return True

    def _get_recipient_ids(self, upload):
        return {self._keys[key_id].recipient_id for key_id in upload["manifest"][3]}

    def _check_mask(self, plan, payload, withheld_count, label):
        """Examine the symbols, since their packed high bits are mostly zero if the prime is just above a power of 2."""
        scheme = build_scheme(
            *msgspec.convert([plan["layout"], plan["task"], plan["policy"]], tuple[Layout, Task, Policy])
        )
        row_count = next(count for count in itertools.count() if get_payload_size(scheme, count) >= len(payload))
        symbols, offset = b"", 0
        for segment in scheme.segments:
            count = row_count * segment.row_length
            values = segment.field.decode(payload[offset:][: segment.field.get_encoded_size(count)], count)
            rows = values.reshape(row_count, segment.row_length)
            # Each withheld pad leaves one row empty.
            empty_indexes = [index for index, row in enumerate(rows) if not row.any()][:withheld_count]
            is_withheld_row_empty = len(empty_indexes) == min(withheld_count, row_count)
            self.require(is_withheld_row_empty, "P1", f"{label} has a share in the row of a withheld pad")
            symbols += b"".join(row.tobytes() for index, row in enumerate(rows) if index not in empty_indexes)
            offset += segment.field.get_encoded_size(count)
        self.require(bytes(MIN_RANDOM_PAYLOAD_BYTES) not in symbols, "P1", f"{label} is not masked")

    def _check_use(self, process, round_id, key_ids, label):
        now, own_job_id = process.get_local_time(), self.rounds[round_id].job_id
        for key_id in key_ids:
            key, use = self._keys[key_id], (process.machine.node_id, key_id)
            self._use_counts[use] += 1
            if (job_id := self._key_job_ids.setdefault(key_id, own_job_id)) != own_job_id:
                self.require(False, "P2", f"{label} uses key of another job, {job_id=}")
            if self._use_counts[use] > 1 or key.round_id != round_id:
                self.require(False, "P2", f"{label} reuses key of round_id={key.round_id}")
            if now > key.expires_at:
                self.require(False, "P2", f"{label} uses key with expires_at={key.expires_at:.3f} at {now:.3f}")

    def _check_fence(self, recipient, round_id, job_id=None):
        """A restarted hospital's disk may be old, so it may accept any version. No commit in flight is exempt here."""
        saved_id = self._min_acceptance_round_ids.get(recipient, 0)
        if job_id is not None:
            saved_ids = (key for key, body in self.saved_rounds.items() if body["job_id"] == job_id and key <= saved_id)
            saved_id = max(saved_ids, default=0)
        detail = f"{recipient.machine.name} is offered round_id={round_id} for a Hello after round_id={saved_id}"
        self.require(round_id >= saved_id, "P4", detail)

    def _check_acceptance(self, sender, recipient, acceptance):
        """A relayed JobAccepted may have been written at any time since the Hello."""
        term, ended_id = (
            self._beacons[sender]["term"],
            max(acceptance["ended_round_id"], acceptance["version"]["round_id"]),
        )
        self._end_rounds(sender, job_id := acceptance["job_id"], ended_id)
        if self._is_leader(sender):
            written_at, ended_id = self._timeline.now, self._ended_round_ids[term, job_id]
        else:
            written_at = self._hello_times[recipient, sender, term]
        # A successor can publish this leader's own last entry while this leader still awaits the reply to that commit.
        in_flight = (min((key for key in self._closed_round_ids[term, job_id] if key > ended_id), default=None), term)
        saved_id = max(
            (
                round_id
                for round_id, saved_term in self._saved_terms.items()
                if saved_term <= term
                and self.saved_rounds[round_id]["job_id"] == job_id
                and (round_id, saved_term) != in_flight
                and self._saved_times[round_id] < written_at
            ),
            default=0,
        )
        is_complete = acceptance["version"]["round_id"] >= saved_id
        self.require(is_complete, "P3", f"the leader of term={term} lacks the saved round_id={saved_id}")
        body = (acceptance["version_entry"] or {}).get("body")
        if body and body["type"] == "RoundSaved" and body["round_id"] not in self.saved_rounds:
            self._check_saved_round(acceptance["version_entry"])

    def _check_saved_round(self, entry):
        body, round_id = entry["body"], entry["body"]["round_id"]
        self.require(body["job_id"] == self.rounds[round_id].job_id, "P5", f"{round_id=} is saved for another job")
        if round_id in self.saved_rounds:
            self.require(self.saved_rounds[round_id] == body, "P3", f"round_id={round_id} is saved twice")
            return
        contents = (data for disk in self._replica_disks for data in disk.written_contents)
        aggregate = next((data for data in contents if hashlib.sha256(data).digest() == body["aggregate_digest"]), None)
        copy_count = sum(aggregate in disk.written_contents for disk in self._replica_disks)
        is_majority = 2 * copy_count > min(self._replicas.get_replica_counts())
        if self.require(is_majority, "P3", f"round_id={round_id} is published with copy_count={copy_count}"):
            self.saved_rounds[round_id], self.aggregates[round_id] = body, aggregate
            self._ever_saved_round_ids.add(round_id)
            self.saved_indexes[round_id] = entry["index"]
            self._saved_terms[round_id], self._saved_times[round_id] = entry["term"], self._timeline.now
            self._check_sum(round_id, read_ids(body["participant_ids"]), parse_aggregate(aggregate).tolist())

    def _check_sum(self, round_id, participant_ids, values):
        updates = self.rounds[round_id].updates
        expected_values = [sum(column) for column in zip(*(updates[key] for key in participant_ids), strict=True)]
        self.require(
            list(values) == expected_values, "P5", f"round_id={round_id} has {values}; expected {expected_values}"
        )
        self.require(len(set(participant_ids)) >= MIN_SUM_SIZE, "P6", f"round_id={round_id} lists {participant_ids}")


def read_ids(id_set):
    mask = int.from_bytes(id_set["bitmap"], "little")
    return [index for index in range(mask.bit_length()) if mask >> index & 1]


decode_frame = msgspec.msgpack.Decoder().decode
