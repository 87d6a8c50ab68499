"""What an operator signs to start or change a job."""

from typing import Annotated, Final, Literal

import msgspec

from padsum.compatibility import Extensible
from padsum.errors import ConfigError
from padsum.learning.job import JobSpec, remove_schedule
from padsum.legacy.statements import upgrade_statement
from padsum.protocol.costs import JobId
from padsum.protocol.messages import MAX_DESCRIPTION_BYTES
from padsum.protocol.operators import OperatorSignature, OperatorSigner

Count = Annotated[int, msgspec.Meta(ge=0)]
DEFAULT_MODEL_FORMAT: Final = 6  # That of release 0.5.0, whose statements name none.
MAX_STATEMENT_BYTES: Final = MAX_DESCRIPTION_BYTES - 8192  # A JobDescription also has a certificate and a signature.


class JobStatement(Extensible, frozen=True):
    """`parameter_digest` is that of the initial parameters, or empty for a job that started unsigned."""

    job_id: JobId
    revision: Count
    job: JobSpec
    parameter_digest: bytes
    # The job's number in `padsum job list`, which a hospital that has missed earlier jobs cannot count.
    job_number: Annotated[int, msgspec.Meta(ge=1)] | msgspec.UnsetType = msgspec.UNSET
    # The arithmetic of all of the job's rounds. It needs cluster version 2.
    model_format: Literal[7] | msgspec.UnsetType = msgspec.UNSET

    def get_model_format(self) -> int:
        return self.model_format or DEFAULT_MODEL_FORMAT


class SignedJob(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`content` is an encoded JobStatement, so that a signature stays valid when JobSpec gains a field.

    `signature` is None only in a simulation.
    """

    content: bytes
    signature: OperatorSignature | None

    def __post_init__(self) -> None:
        try:
            self.decode_statement()
        except msgspec.DecodeError as error:
            raise ValueError(f"the job statement is malformed: {error}") from error

    def decode_statement(self) -> JobStatement:
        try:
            return msgspec.msgpack.decode(self.content, type=JobStatement)
        except msgspec.ValidationError:
            return msgspec.msgpack.decode(upgrade_statement(self.content), type=JobStatement)


class JobDescription(Extensible, frozen=True):
    """What a site needs to show and approve a job before it gets any model. Only `signed_job` is signed.

    `statistic_key` is empty unless the job's next round releases that feature statistic.
    """

    signed_job: SignedJob
    statistic_key: str = ""
    is_finished: bool = False


def sign_statement(statement: JobStatement, signer: OperatorSigner | None) -> SignedJob:
    sizes = _measure_settings(statement.job)
    content = msgspec.msgpack.encode(msgspec.structs.replace(statement, job=remove_schedule(statement.job)))
    if signer is None:
        return SignedJob(content, None)
    if len(content) > MAX_STATEMENT_BYTES:
        raise ConfigError(
            f"the job's settings have {len(content)} bytes, but hospitals accept {MAX_STATEMENT_BYTES}; "
            f"shorten job.{max(sizes, key=sizes.__getitem__)}"
        )
    return SignedJob(content, signer.sign("job", content))


def _measure_settings(job: JobSpec) -> dict[str, int]:
    """Return the encoded size of each key. Raise ConfigError for a value that has no encoding."""
    sizes = {}
    for name, value in msgspec.structs.asdict(job).items():
        try:
            sizes[name] = 0 if value is msgspec.UNSET else len(msgspec.msgpack.encode(value))
        except UnicodeEncodeError:
            raise ConfigError(f"job.{name} has a text that is not UTF-8") from None
        except OverflowError:
            raise ConfigError(f"job.{name} has an integer of more than 64 bits; pass it as a text") from None
    return sizes
