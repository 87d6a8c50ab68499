"""Checks each round's messages against its keys, its updates and its aggregate."""

import numpy as np

from padsum.protocol.aggregate import decode_aggregate
from padsum.protocol.log import RoundSaved
from padsum.protocol.round_messages import Close, Confirm, Open, Response, Upload
from tests.traffic.arithmetic import RoundArithmetic

MIN_SUM_HOSPITAL_COUNT = 10


def check_rounds(transcript, verdict):
    saved_bodies = {}
    for entry in transcript.list_entries(RoundSaved):
        body = saved_bodies.setdefault(entry.body.round_id, entry.body)
        verdict.expect("P3 one result", body == entry.body, f"round_id={body.round_id} was saved with two results")
    masked_messages = (*transcript.list_messages(Upload), *transcript.list_messages(Response))
    for round_id in sorted({*transcript.plans, *saved_bodies, *(item.body.round_id for item in masked_messages)}):
        plans = {message.body.plan.plan_hash for message in transcript.list_messages(Open, round_id)}
        if verdict.expect("P1 one plan", len(plans) == 1, f"round_id={round_id} has {len(plans)} plans"):
            RoundCheck(transcript, verdict, round_id).check_round(saved_bodies.get(round_id))


class RoundCheck:
    def __init__(self, transcript, verdict, round_id):
        self._transcript = transcript
        self._verdict = verdict
        self._round_id = round_id
        self._plan = transcript.plans[round_id]
        self._policy = transcript.recording.scenario.policy
        self._arithmetic = RoundArithmetic(self._plan)
        # By sender ID.
        self._manifests, self._keys, self._terms = {}, {}, {}

    def check_round(self, saved):
        for name, minimum in self._policy.items():
            value = getattr(self._plan.policy, name)
            self._expect("P7 thresholds", value >= minimum, f"the plan has {name}={value}, below {minimum}")
        for message in self._list_messages(Upload):
            self._check_upload(message)
        closes, responses = self._list_messages(Close), self._list_messages(Response)
        lists = {tuple(message.body.entry.body.participant_ids) for message in closes}
        lists |= {tuple(saved.participant_ids)} if saved else set()
        if not (lists or responses) or not self._expect("P1 one list", len(lists) == 1, f"its lists are {lists}"):
            return
        participant_ids = lists.pop()
        sender_ids = self._manifests.keys() & participant_ids
        minimum = max(MIN_SUM_HOSPITAL_COUNT, self._policy["min_participants"])
        self._expect("P6 list size", len(sender_ids) >= minimum, f"{len(sender_ids)} listed hospitals have uploaded")
        missing_ids = sorted(set(participant_ids) - self._terms.keys())
        if not self._expect("P5 listed uploads", not missing_ids, f"hospital_ids={missing_ids} have no valid upload"):
            return
        # A holder that is not shown valid groups must not confirm.
        confirmer_ids = {message.hospital_id for message in self._list_messages(Confirm)}
        for groups in {message.body.groups for message in closes if message.hospital_id in confirmer_ids}:
            self._check_groups(groups, participant_ids)
        self._check_responses(responses, participant_ids)
        if saved:
            self._check_sum(saved, participant_ids)

    def _list_messages(self, message_type):
        return self._transcript.list_messages(message_type, self._round_id)

    def _expect(self, check_name, is_true, message):
        return self._verdict.expect(check_name, is_true, f"round_id={self._round_id}: {message}")

    def _check_upload(self, message):
        sender_id, manifest = message.hospital_id, message.body.manifest
        label, recipient_ids = f"hospital_id={sender_id}", self._arithmetic.list_recipients(manifest)
        first_manifest = self._manifests.setdefault(sender_id, manifest)
        self._expect("P1 one upload", manifest == first_manifest, f"{label} has sent two manifests")
        has_pads = len(manifest.skipped_ids) <= self._plan.layout.skip_limit
        has_pads &= len(manifest.key_ids) == len(recipient_ids)
        if not self._expect("P7 pad count", has_pads, f"{label} has {len(manifest.key_ids)} pads"):
            return
        keys = list(map(self._transcript.find_pad, manifest.key_ids))
        uses = [
            key and (self._round_id if key.round_id is None else key.round_id, key.sender_id, key.recipient_id)
            for key in keys
        ]
        is_own = uses == [(self._round_id, sender_id, recipient_id) for recipient_id in recipient_ids]
        if not self._expect("P2 key of this round", is_own, f"{label} uses key of another round or link"):
            return
        self._keys[sender_id] = keys
        self._check_expiry(message, keys)
        has_entropy = all(8 * len(key.material) >= self._arithmetic.pad_bits for key in keys)
        if not self._expect("P7 pad size", has_entropy, f"{label} has less key than its pads have entropy"):
            return
        payload = None
        if (update := self._transcript.recording.updates.get((self._round_id, sender_id))) is not None:
            materials = [key.material for key in keys]
            payload, self._terms[sender_id] = self._arithmetic.compute_upload(manifest, update, materials)
        self._expect("P1 upload masked", message.body.payload == payload, f"{label} has not sent update plus pads")

    def _check_expiry(self, message, keys):
        delay_s = max((message.time - key.expires_at for key in keys), default=0.0)
        self._expect("P2 expiry", delay_s <= 0, f"hospital_id={message.hospital_id} used key {delay_s:.3f} s too late")

    def _check_groups(self, groups, participant_ids):
        member_ids = [member_id for group in groups for member_id in group]
        is_valid = (
            len(groups) > self._policy["collusion_threshold"]
            and len(member_ids) == len(set(member_ids) & set(participant_ids))
            and all(
                self._arithmetic.is_spanning_group([self._manifests[key].skipped_ids for key in group])
                for group in groups
            )
        )
        self._expect("P7 spanning groups", is_valid, f"groups={groups} are not T + 1 disjoint spanning groups")

    def _check_responses(self, responses, participant_ids):
        if not responses:
            return
        holder_ids = self._plan.layout.holder_ids
        confirmer_ids = {item.hospital_id for item in self._list_messages(Confirm) if item.time < responses[0].time}
        has_quorum = 2 * len(confirmer_ids & set(holder_ids)) > len(holder_ids) + self._policy["collusion_threshold"]
        self._expect("P1 confirmations", has_quorum, f"a response follows {len(confirmer_ids)} confirmations")
        payloads = self._arithmetic.compute_responses([self._terms[key] for key in participant_ids])
        keys = [key for sender_id in participant_ids for key in self._keys[sender_id]]
        for message in responses:
            holder_id = message.hospital_id
            is_exact = message.body.payload == payloads.get(holder_id)
            self._expect("P1 response", is_exact, f"hospital_id={holder_id} has not subtracted exactly the listed pads")
            self._check_expiry(message, [key for key in keys if holder_id in (key.sender_id, key.recipient_id)])

    def _check_sum(self, saved, participant_ids):
        """An aggregate that no hospital has received and that a prune has deleted cannot be checked."""
        if (content := self._transcript.blobs.get(saved.aggregate_digest)) is not None:
            updates = [self._transcript.recording.updates[self._round_id, key] for key in participant_ids]
            is_exact = np.array_equal(decode_aggregate(content), np.sum(updates, axis=0, dtype=np.int64))
            self._expect("P5 exact sum", is_exact, "the aggregate is not the sum of the listed updates")
