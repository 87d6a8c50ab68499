"""Connects the daemons to a simulation. This is the complete list of what differs from a deployment."""

import contextlib
import hashlib
import logging
import random
import sys
from types import SimpleNamespace
from unittest import mock

import pytest
from nacl.exceptions import BadSignatureError

import padsum.coordinator.daemon
import padsum.hospital.daemon  # noqa: F401
from padsum.coordinator.job_changes import end_interrupted_jobs
from padsum.coordinator.maintenance_requests import ModelLoss
from padsum.masking.coder import RoundCoder
from padsum.masking.pad import consume_pads
from tests.simulation.aggregator_faults import create_faulty_uploads_type
from tests.simulation.devices import patch_key_client


class HashKey:
    """Stands in for both halves of an Ed25519 key. It binds a signature to its signer and statement, forgeably."""

    def __init__(self, key):
        self._key = key

    def public_key(self):
        return self

    def public_bytes_raw(self):
        return self._key

    def sign(self, data):
        return hashlib.blake2s(self._key + data).digest()

    def verify(self, data, signature):
        if signature != self.sign(data):
            raise BadSignatureError


def _build_replacements(simulation):
    timeline, checker = simulation.timeline, simulation.checker
    nonce_source = SimpleNamespace(urandom=random.Random("nonces").randbytes)

    def consume_observed_pads(pads, *arguments, **options):
        matrices = consume_pads(pads, *arguments, **options)
        checker.observe_consumption(timeline.process, [pad.key_id for pad in pads], zip(*matrices, strict=True))
        simulation.faults.handle_trigger("arithmetic", timeline.process)
        return matrices

    class ObservedCoder(RoundCoder):
        def compute_response(self, holder_id, participant_ids, pads, retained):
            checker.observe_subtraction(timeline.process, self.context.round_id, pads)
            simulation.faults.handle_trigger("arithmetic", timeline.process)
            return super().compute_response(holder_id, participant_ids, pads, retained)

    async def end_and_continue_job(leadership, state, models, archive):
        # The simulated operator accepts any earlier model.
        models.accepted_loss = ModelLoss(remaining_digests=(mock.ANY,))
        await end_interrupted_jobs(leadership, state, models, archive)
        await simulation.continue_job(leadership, models)

    return {
        "coordinator.daemon.end_interrupted_jobs": end_and_continue_job,
        "clock.time": SimpleNamespace(CLOCK_BOOTTIME=None, clock_gettime=lambda _: timeline.process.time()),
        "protocol.hospital.round.consume_pads": consume_observed_pads,
        "protocol.hospital.round.RoundCoder": ObservedCoder,
        "protocol.hospital.round.os": nonce_source,
        "keys.grants.os": nonce_source,
        "keys.draw_fence.os": nonce_source,
        "datapath.rounds.RoundUploads": create_faulty_uploads_type(timeline),
        # Small parts, so that a connection can end within a blob.
        "datapath.blobs.PART_BYTES": 64,
        "datapath.resumption.PART_BYTES": 64,
        "protocol.signing.Ed25519PrivateKey": SimpleNamespace(from_private_bytes=HashKey),
        "protocol.signing.VerifyKey": HashKey,
        "protocol.signing._agree_on_secret": lambda private_key, peer_public_key: b"",
        # A short copy then writes many files at once.
        "replication.blobs.MIN_BULK_FILE_COUNT": 3,
        # A small limit, so that a short run needs snapshots.
        "protocol.history.MAX_STEP_COUNT": 2,
        # The state of the whole process, which earlier tests and simulations have filled.
        "transport.sessions._expiry_times": {},
        "transport.sessions._protocol_versions": {},
        "transport.sessions._revoked_keys": set(),
        "transport.connection._traffic_bytes": [0, 0],
    }


@contextlib.contextmanager
def patch_product(simulation):
    with pytest.MonkeyPatch.context() as patch:
        for target, value in _build_replacements(simulation).items():
            module_name, _, name = f"padsum.{target}".rpartition(".")
            patch.setattr(sys.modules[module_name], name, value)
        if simulation.devices is not None:
            patch_key_client(patch, simulation.generator)
        # The hospitals draw the jitter of their retries from the global generator.
        random.seed(simulation.generator.random())
        logging.disable(logging.NOTSET if simulation.is_verbose else logging.CRITICAL)
        try:
            yield
        finally:
            logging.disable(logging.NOTSET)
