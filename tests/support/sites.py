"""A hospital administrator's decisions, and damage to a site's files."""

from types import SimpleNamespace

from msgspec.structs import replace

from padsum.config.site import JobDecision
from padsum.operations.site import set_state, write_consent
from padsum.operations.transaction import open_transaction

# As much of a model as a decision depends on.
MODEL = SimpleNamespace(job_id="first", progress=SimpleNamespace(revision=0, signed_job=None))


def record_decision(config, decision):
    """`decision` is a state, or "refused" for the job of MODEL."""
    if decision != "refused":
        set_state(config, decision)
        return
    refusal = JobDecision(MODEL.job_id, "", False, 0.0, {})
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
