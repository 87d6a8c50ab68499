"""The real contributor, ledger and consent of a simulated hospital. Its bundle is on a disk of its own."""

import contextlib
import dataclasses
import secrets
import sys
from datetime import UTC, datetime
from functools import partial
from types import SimpleNamespace

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec, ed25519
from msgspec.structs import replace

from padsum import storage
from padsum.config.site import DECISIONS_FILE_NAME, Consent, Decisions, JobDecision
from padsum.hospital.consent import compute_approval_code
from padsum.hospital.daemon import run_hospital
from padsum.hospital.environment import open_learning_site
from padsum.hospital.restrictions import date_state
from padsum.hospital.site import Site
from padsum.learning.contributor import Contributor
from padsum.learning.quantizer import Quantizer
from padsum.protocol.operators import OperatorSigner
from tests.simulation.disk import STORAGE_FUNCTIONS, Disk, DiskPath
from tests.support.learning import build_dataset

DATASET = dataclasses.replace(build_dataset(20), revision="import")
SECOND_DATASET_NAME, SITE_WITHOUT_SECOND_DATASET = "second", 0
AUTHORITY_KEY = ed25519.Ed25519PrivateKey.from_private_bytes(bytes(32))
OPERATOR_KEY = ec.derive_private_key(1, ec.SECP256R1())


def issue_certificate(common_name, private_key):
    """Return the same bytes in every process."""
    issuer, subject = (x509.Name.from_rfc4514_string(f"CN={name}") for name in ("authority", common_name))
    validity = datetime(2020, 1, 1, tzinfo=UTC), datetime(2200, 1, 1, tzinfo=UTC)
    return x509.CertificateBuilder(issuer, subject, private_key.public_key(), 1, *validity).sign(AUTHORITY_KEY, None)


AUTHORITY_CERTIFICATE = issue_certificate("authority", AUTHORITY_KEY)
SIGNER = OperatorSigner(issue_certificate("operator-admin", OPERATOR_KEY), OPERATOR_KEY)


class Administrator:
    """Writes a site's decisions, and remembers which uploads they permit."""

    def __init__(self, generator, requires_approval):
        self.bundle_disk = Disk(generator)
        self._requires_approval, self._consent = requires_approval, Consent()
        self._write_decisions()

    def permits_upload(self, job_id):
        decision = self._consent.find_decision(job_id)
        return self._consent.state == "active" and (decision.is_approved if decision else not self._requires_approval)

    def set_state(self, state):
        self._consent = date_state(replace(self._consent, state=state), self._get_next_time())
        self._write_decisions()

    def decide_job(self, progress, is_approved):
        code = compute_approval_code(progress.signed_job.content)
        decision = JobDecision(progress.job_id, code, is_approved, self._get_next_time(), {})
        self._consent = replace(self._consent, decisions=(*self._consent.decisions, decision))
        self._write_decisions()

    def _get_next_time(self):
        return len(self._consent.decisions) + 1.0

    def _write_decisions(self):
        decisions = Decisions(self._consent, self._requires_approval)
        self.bundle_disk.files[f"bundle/{DECISIONS_FILE_NAME}"] = storage.encode_with_checksum(decisions, msgspec.json)


class BundlePath(DiskPath):
    def __init__(self, process, text):
        super().__init__(process, text)
        self.disk = process.machine.simulation.administrators[process.machine.node_id].bundle_disk

    def __truediv__(self, name):
        return BundlePath(self.process, f"{self.text}/{name}")

    def stat(self):
        """The content stands in for the time of the last change."""
        super().stat()
        return SimpleNamespace(st_ino=0, st_ctime_ns=self.disk.files.get(self.text), st_size=0)


class ObservedContributor(Contributor):
    def __init__(self, process, site):
        super().__init__(site)
        self._process = process

    def encode(self, contribution, model, encoding, honest_count, plan_hash):
        machine, progress = self._process.machine, model.progress
        simulation = machine.simulation
        contribution.noise_secret = simulation.generator.randbytes(32)
        simulation.has_last_values = contribution.values is not None and contribution.values.any()
        symbols = super().encode(contribution, model, encoding, honest_count, plan_hash)
        if model.repeated_release and model.is_release(encoding):
            # Stored integers pass no quantizer.
            simulation.last_quantization = 1.0, model.build_quantizer(encoding, honest_count).noise_deviation
        simulation.checker.observe_update(self._process, plan_hash, update := symbols.tolist())
        simulation.budgets.observe_update(update, progress.job_id, progress.split, *simulation.last_quantization)
        return symbols


async def run_site(simulation, config, *, observer, environment):
    """Run a hospital as a deployment does, instead of with the doubles of `environment`."""
    process = simulation.timeline.process
    config.learning, config.bundle_directory = simulation.learning_settings, BundlePath(process, "bundle")
    config.federation_key = bytes(32)
    config.load_authority_certificate = lambda: AUTHORITY_CERTIFICATE

    def create_learning_site(*arguments):
        site = open_learning_site(*arguments)
        simulation.prepare_site(process.machine.node_id, site)
        return site

    environment = dataclasses.replace(
        environment,
        create_site=Site,
        create_learning_site=create_learning_site,
        create_contributor=partial(ObservedContributor, process),
    )
    await run_hospital(config, observer=observer, environment=environment)


def patch_sites(patch, simulation):
    """With `patches`, this is the complete list of what differs from a deployment."""
    generator, quantize = simulation.generator, Quantizer.quantize

    def quantize_observed_values(quantizer, values, source, weight=1.0, offset=None):
        simulation.last_quantization = weight * values.any(), quantizer.noise_deviation
        return quantize(quantizer, values, source, weight, offset)

    seeded_secrets = SimpleNamespace(
        token_bytes=generator.randbytes,
        token_hex=lambda size: generator.randbytes(size).hex(),
        randbits=generator.getrandbits,
        SystemRandom=lambda: generator,
    )
    replacements = {name: (getattr(storage, name), function) for name, function in STORAGE_FUNCTIONS.items()}
    for module_name, module in list(sys.modules.items()):
        for name, (original, replacement) in (replacements | {"secrets": (secrets, seeded_secrets)}).items():
            if module_name.startswith(("padsum.hospital", "padsum.learning")) and vars(module).get(name) is original:
                patch.setattr(module, name, replacement)
    # Under pytest, a fixture has replaced this one.
    patch.setattr("padsum.learning.privacy.noise.secrets", seeded_secrets)
    patch.setattr(Quantizer, "quantize", quantize_observed_values)
    patch.setattr("tests.simulation.machines.run_hospital", partial(run_site, simulation))
    patch.setattr("padsum.protocol.operators._ALGORITHM", ec.ECDSA(hashes.SHA256(), deterministic_signing=True))
    # Short statistics keep a seed fast.
    patch.setattr("padsum.learning.encoding.STATISTIC_LENGTH", 16)
    # The status server needs a socket, and the record of sent data a file descriptor.
    patch.setattr("padsum.hospital.site.serve_monitoring", lambda *_: contextlib.nullcontext())
    for name in ("append_record", "sync_records"):
        patch.setattr(f"padsum.hospital.sent_recorder.{name}", lambda *_: None)
