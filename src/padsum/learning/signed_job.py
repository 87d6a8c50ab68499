"""What an operator signs to start or change a job."""

from typing import Annotated, Literal

import msgspec

from padsum.learning.job import JobSpec
from padsum.protocol.operators import OperatorSignature, OperatorSigner

Split = Literal["train", "validation", "test"]
Count = Annotated[int, msgspec.Meta(ge=0)]
Amount = Annotated[float, msgspec.Meta(ge=0, le=1e30)]
JobId = Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{1,32}$")]


class JobStatement(msgspec.Struct, frozen=True):
    """`parameter_digest` is that of the initial parameters, or empty for a job that started unsigned.

    `earlier_costs` is what the federation's earlier jobs have spent. It replaces a lost or old ledger.
    """

    job_id: JobId
    revision: Count
    job: JobSpec
    parameter_digest: bytes
    earlier_costs: dict[JobId, dict[Split, Amount]]


class SignedJob(msgspec.Struct, frozen=True):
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
        return msgspec.msgpack.decode(self.content, type=JobStatement)


def sign_statement(statement: JobStatement, signer: OperatorSigner | None) -> SignedJob:
    content = msgspec.msgpack.encode(statement)
    return SignedJob(content, None if signer is None else signer.sign("job", content))
