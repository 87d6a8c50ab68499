"""A coordinator with real credentials that sends whatever a test tells it to, and keeps all that it receives."""

import asyncio
from collections import defaultdict

import numpy as np
from msgspec.structs import replace

from padsum.coordinator.models import create_configured_model
from padsum.learning.encoding import build_statistic_layout
from padsum.masking.field import Field
from padsum.masking.graph import GraphScheme
from padsum.masking.layout import Layout, build_scheme
from padsum.masking.segments import VectorFormat
from padsum.masking.striped import StripedScheme
from padsum.protocol import messages, round_messages
from padsum.protocol.assignments import create_planned_round
from padsum.protocol.costs import SiteCosts
from padsum.protocol.log import LogState, ModelVersion, RoundClosed, RoundSaved, create_entry
from padsum.protocol.macs import get_mac
from padsum.protocol.manifests import split_manifests
from padsum.protocol.model import RoundSummary
from padsum.protocol.signing import compute_digest
from padsum.protocol.weights import NEGLIGIBLE_LIMIT
from padsum.transport.server import serve_connections
from padsum.transport.tls import create_server_context
from tests.masking.rank import View
from tests.support.aggregates import build_aggregate
from tests.support.learning import clear_check_symbols
from tests.support.waiting import wait_until_async

TERM = 1
PROBE_FIELD = Field(10321)


class LyingCoordinator:
    def __init__(self, config):
        self.config = config
        self.hospital_ids = tuple(sorted(config.roster.hospital_ids))
        self.model = create_configured_model(config, config.job)
        self.version = ModelVersion(0, 1, self.model.digest)
        self.round_id = 0
        self.boot_nonces = {}
        self.statuses = {}
        # By hospital ID and job ID.
        self.subscriptions = {}
        self.received = defaultdict(list)
        self.signer = config.load_signer()
        self.refusals = {}
        self._connections = {}
        self.assignments = {}
        # Of the last plan's uploads, by hospital ID.
        self.upload_ids = {}
        self._plans = {}
        self._confirmed_lists = {}
        self._transcript = []

    async def serve(self):
        context = create_server_context(self.config.credentials)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(serve_connections(self.config.listen_address, context, self._serve_hospital))
            while True:
                self.send(tuple(self._connections), messages.Beacon(TERM))
                await asyncio.sleep(0.2)

    def send(self, hospital_ids, message):
        for hospital_id in hospital_ids:
            self._connections[hospital_id].send(messages.encode_message(message))

    async def receive(self, hospital_ids, message_type):
        """Return, and remove from the inbox, each hospital's next message of `message_type` in the current round."""
        await wait_until_async(lambda: all(self.received[self.round_id, key, message_type] for key in hospital_ids))
        return {key: self.received[self.round_id, key, message_type].pop(0) for key in hospital_ids}

    async def start_round(self):
        """Abandon the last round, and wait until every hospital has a new update."""
        self.send(tuple(self.statuses), round_messages.Abandon(self.round_id, self.model.job_id))
        expected = messages.Status(self.model.job_id, self.round_id, self.model.task.task_id, is_ready=True)
        await wait_until_async(lambda: all(self.statuses.get(key) == expected for key in self.hospital_ids))
        self.round_id += 1

    def create_plan(self, scheme, **layout_changes):
        ids = self.hospital_ids
        if scheme == "graph":
            layout = Layout(scheme, ids, ids, recipients={key: ids[index + 1 :] for index, key in enumerate(ids)})
            # Every hospital draws at least one pad.
            layout.recipients[ids[0]], layout.recipients[ids[-1]] = ids[1:-1], ids[:1]
        else:
            layout = Layout(scheme, ids, ids, spare_count=4)
        layout = replace(layout, **layout_changes)
        plan, _, self.assignments = create_planned_round(
            round_id=self.round_id,
            term=TERM,
            job_id=self.model.job_id,
            roster_version=self.config.roster.version,
            model_digest=self.model.digest,
            task=self.model.task,
            policy=self.config.policy,
            layout=layout,
            boot_nonces=dict(self.boot_nonces),
            timeout_s=300.0,
            # Hospitals accept this weight after any number of abandoned rounds.
            encoding=self.model.plan_encoding(self.config.policy.min_honest_participants, NEGLIGIBLE_LIMIT),
        )
        return plan

    def send_plan(self, hospital_ids, plan):
        """Each hospital gets its assignment to the last created plan."""
        for key in hospital_ids:
            self.send([key], round_messages.Open(plan, self.assignments[key]))

    async def collect_manifests(self, plan, hospital_ids=None):
        """Show `plan` to `hospital_ids`, and return their manifests."""
        hospital_ids = self.hospital_ids if hospital_ids is None else hospital_ids
        self._plans[plan.plan_hash] = plan
        self.send_plan(hospital_ids, plan)
        uploads = await self.receive(hospital_ids, round_messages.Upload)
        self.upload_ids = {hospital_id: upload.manifest.upload_id for hospital_id, upload in uploads.items()}
        return {hospital_id: upload.manifest for hospital_id, upload in uploads.items()}

    def split_manifests(self, holder_ids, plan, manifests):
        scheme = build_scheme(plan.layout, plan.task, plan.policy)
        return split_manifests(self.round_id, list(manifests.values()), scheme, holder_ids)

    def send_manifests(self, holder_ids, plan, manifests):
        for holder_id, message in self.split_manifests(holder_ids, plan, manifests).items():
            self.send([holder_id], message)

    async def distribute_pads(self, plan):
        """Run the open phase honestly."""
        self.send_manifests(self.hospital_ids, plan, await self.collect_manifests(plan))
        await self.receive(self.hospital_ids, round_messages.Acknowledge)

    def send_list(self, holder_ids, plan, participant_ids, groups=None):
        groups = groups or tuple((key,) for key in participant_ids[: plan.policy.collusion_threshold + 1])
        body = RoundClosed(plan.round_id, plan.plan_hash, tuple(participant_ids), b"")
        self.send(holder_ids, round_messages.Close(plan.round_id, self._create_entry(body), groups))

    async def collect_confirmations(self, holder_ids, plan, participant_ids, groups=None):
        self.send_list(holder_ids, plan, participant_ids, groups)
        confirmations = await self.receive(holder_ids, round_messages.Confirm)
        self._confirmed_lists |= {(plan.round_id, key): (plan.plan_hash, tuple(participant_ids)) for key in holder_ids}
        return {holder_id: confirmation.macs for holder_id, confirmation in confirmations.items()}

    def send_confirmations(self, holder_ids, plan, confirmations):
        for holder_id in holder_ids:
            index = plan.layout.holder_ids.index(holder_id)
            macs = {sender_id: get_mac(item, index) for sender_id, item in confirmations.items()}
            self.send([holder_id], round_messages.Unmask(self.round_id, macs))

    def create_step(self, value):
        """Return the publication of a made-up aggregate for the current round, and the model that it leads to."""
        aggregate_values = clear_check_symbols(self.model, np.full(self.model.task.length, value, np.int16))
        if self.model.is_statistic_round:
            layout = build_statistic_layout(self.model.progress)
            aggregate_values[layout.spread_values(np.ones(layout.value_count)) < 0] *= -1
        aggregate = build_aggregate(aggregate_values, self.round_id, self.hospital_ids)
        summary = RoundSummary(self.round_id, len(self.hospital_ids), self.round_id, b"", self.hospital_ids)
        model = self.model.apply_aggregate(aggregate_values, summary)
        body = RoundSaved(
            self.round_id,
            self.hospital_ids,
            self.round_id,
            compute_digest(aggregate),
            model.digest,
            False,
            job_id=model.job_id,
        )
        return messages.Publish(self._create_entry(body), aggregate), model

    def install_model(self, model):
        """Move every hospital to `model`, as the version of the current round."""
        self.model = model
        self.version = ModelVersion(self.round_id, self.version.entry_index + 2, model.digest)
        self.send_acceptance(self.hospital_ids, self.version, model)

    def send_acceptance(self, hospital_ids, version, model):
        """A hospital without a subscription to the model's job is offered that job in place of its others."""
        for key in hospital_ids:
            for job_id in self.subscriptions[key].keys() - {model.job_id}:
                self.send([key], messages.JobRemoved(self.subscriptions[key].pop(job_id).job_id))
            if (request := self.subscriptions[key].get(model.job_id)) is None:
                self._accept_session(key, model)
                continue
            self.send([key], messages.ModelSnapshot(model.job_id, model.serialize()))
            number = request.subscription_number
            self.send([key], messages.JobAccepted(model.job_id, number, version, None, "running", self.round_id))

    def build_view(self, first_round_id):
        """Return every upload and response since `first_round_id` as a View, and the lists that had a response.

        The probed scheme has each plan's layout with a short vector. The key IDs show that no pad was used twice.
        """
        view, uploads, key_ids, revealed_lists = View(has_tags=False), {}, [], {}
        inbox = [item for item in self._transcript if item[1].round_id >= first_round_id]
        for hospital_id, message in inbox:
            if isinstance(message, round_messages.Upload):
                manifest = message.manifest
                scheme = _build_probe_scheme(self._plans[manifest.plan_hash])
                assert (manifest.plan_hash, hospital_id) not in uploads
                uploads[manifest.plan_hash, hospital_id] = view.add_upload(scheme, hospital_id, manifest.skipped_ids)
                key_ids += manifest.key_ids
            elif isinstance(message, round_messages.Response):
                plan_hash, participant_ids = self._confirmed_lists[message.round_id, hospital_id]
                listed_uploads = [uploads[plan_hash, sender_id] for sender_id in participant_ids]
                view.add_response(hospital_id, listed_uploads)
                revealed_lists.setdefault(message.round_id, listed_uploads)
        assert len(key_ids) == len(set(key_ids))
        return (view if uploads else None), list(revealed_lists.values())

    def _accept_session(self, hospital_id, model):
        fields = {"job_ids": (model.job_id,), "job_costs": {model.job_id: SiteCosts()}}
        self.send([hospital_id], messages.SessionAccepted(self.version.position, None, 5.0, 30.0, **fields))
        self.send([hospital_id], messages.JobOffer(model.job_id, model.describe_job(), "running"))

    def _subscribe_hospital(self, hospital_id, request):
        self.subscriptions[hospital_id][request.job_id] = request
        self.send_acceptance([hospital_id], self.version, self.model)

    def _create_entry(self, body):
        return create_entry(LogState(index=self.version.entry_index), body, TERM, 0, 0.0, self.signer)

    async def _serve_hospital(self, connection):
        hospital_id = connection.peer.node_id
        self._connections[hospital_id] = connection
        while True:
            message = messages.decode_hospital_message(await connection.receive())
            if isinstance(message, messages.Hello):
                self.subscriptions[hospital_id], self.boot_nonces[hospital_id] = {}, message.boot_nonce
                self._accept_session(hospital_id, self.model)
                for request in message.subscriptions:
                    self._subscribe_hospital(hospital_id, request)
            elif isinstance(message, messages.Subscribe):
                self._subscribe_hospital(hospital_id, message)
            elif isinstance(message, messages.Status):
                self.statuses[hospital_id] = replace(message, plan_round_id=0, training_s=0.0, weight=1.0, import_id="")
            elif isinstance(message, messages.Unsubscribe):
                self.refusals[hospital_id] = message.problem
            elif isinstance(message, round_messages.HospitalRoundMessage):
                self.received[message.round_id, hospital_id, type(message)].append(message)
                self._transcript.append((hospital_id, message))


def _build_probe_scheme(plan):
    layout, threshold = plan.layout, plan.policy.collusion_threshold
    if layout.scheme == "graph":
        return GraphScheme(VectorFormat(PROBE_FIELD, 1), threshold, layout.holder_ids, layout.recipients)
    stripe_count = len(layout.holder_ids) - layout.spare_count - threshold - layout.skip_limit
    return StripedScheme(
        VectorFormat(PROBE_FIELD, stripe_count), threshold, layout.holder_ids, layout.spare_count, layout.skip_limit
    )
