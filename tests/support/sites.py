"""A hospital administrator's decisions, and damage to a site's files."""

from types import SimpleNamespace

from msgspec.structs import replace

from padsum.config.site import JobDecision
from padsum.learning.job import JobSpec
from padsum.operations.site import set_state, write_consent
from padsum.operations.transaction import open_transaction

# As much of a model as a decision depends on.
MODEL = SimpleNamespace(
    job_id="first",
    job=JobSpec(backbone="none", trainer="plugin:create"),
    statistic_key="backbone/1",
    progress=SimpleNamespace(revision=0, signed_job=None),
)


def record_decision(config, decision, subject=MODEL.job_id):
    """`decision` is a state, or "refused" for `subject`, which is a job's ID or a statistic's key."""
    if decision != "refused":
        set_state(config, decision)
        return
    refusal = JobDecision(subject, "", False, 0.0, {})
    with open_transaction(config.bundle_directory) as transaction:
        write_consent(transaction, config.bundle_directory, lambda old: replace(old, decisions=(refusal,)))


def iterate_bit_flips(path):
    """Yield with one bit of `path` flipped, for each byte in turn, and then restore the file."""
    content = path.read_bytes()
    for index in range(len(content)):
        damaged = bytearray(content)
        damaged[index] ^= 1 << index % 8
        path.write_bytes(damaged)
        yield
    path.write_bytes(content)
