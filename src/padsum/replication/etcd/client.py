"""A client for the JSON gateway of this coordinator's own etcd member.

The gateway encodes bytes as base64 and 64-bit integers as strings, and omits zero and false values.
"""

import base64
import ssl
from collections.abc import Sequence
from typing import Any

import aiohttp
from msgspec import Struct

from padsum.replication.errors import EtcdError
from padsum.system_errors import describe_error

REQUEST_TIMEOUT_S = 3.0
Json = dict[str, Any]


class EtcdMember(Struct, frozen=True):
    member_id: str
    # Empty until the member has started.
    name: str
    peer_url: str
    is_learner: bool


class EtcdStatus(Struct, frozen=True):
    member_id: str
    leader_id: str | None
    database_size_bytes: int

    @property
    def is_leader(self) -> bool:
        return self.member_id == self.leader_id


class TransactionResult(Struct, frozen=True):
    succeeded: bool
    # The values of the keys that the executed branch has read and that exist.
    values: dict[str, bytes]


def _encode_base64(data: str | bytes) -> str:
    return base64.b64encode(data.encode() if isinstance(data, str) else data).decode()


def build_comparison(key: str, value: bytes | None, relation: str = "EQUAL") -> Json:
    """Require that the value of `key` is in `relation` to `value`, or that `key` does not exist if `value` is None."""
    if value is None:
        return {"key": _encode_base64(key), "target": "VERSION", "result": "EQUAL", "version": 0}
    return {"key": _encode_base64(key), "target": "VALUE", "result": relation, "value": _encode_base64(value)}


def build_get(key: str) -> Json:
    return {"request_range": {"key": _encode_base64(key)}}


def build_put(key: str, value: bytes) -> Json:
    return {"request_put": {"key": _encode_base64(key), "value": _encode_base64(value)}}


def _parse_members(reply: Json) -> list[EtcdMember]:
    return [
        EtcdMember(member["ID"], member.get("name", ""), member["peerURLs"][0], member.get("isLearner", False))
        for member in reply["members"]
    ]


class EtcdClient:
    """Every method raises EtcdError on failure. The outcome of a failed write is unknown."""

    def __init__(self, url: str, ssl_context: ssl.SSLContext) -> None:
        self._session = aiohttp.ClientSession(url, connector=aiohttp.TCPConnector(ssl=ssl_context))

    async def close(self) -> None:
        await self._session.close()

    async def _post_json(self, path: str, body: Json, timeout_s: float | None = REQUEST_TIMEOUT_S) -> Json:
        timeout = aiohttp.ClientTimeout(total=timeout_s)
        try:
            async with self._session.post(f"/v3/{path}", json=body, timeout=timeout) as response:
                if response.status != 200:
                    raise EtcdError(f"etcd {path} returned status={response.status}: {await response.text()}")
                reply: Json = await response.json()
                return reply
        except (aiohttp.ClientError, OSError, RuntimeError) as error:
            # aiohttp raises RuntimeError for a request on a session that was closed because etcd stopped.
            raise EtcdError(f"etcd {path} failed: {describe_error(error)}") from error

    async def run_transaction(
        self, comparisons: Sequence[Json], success: Sequence[Json], failure: Sequence[Json], timeout_s: float
    ) -> TransactionResult:
        reply = await self._post_json(
            "kv/txn", {"compare": comparisons, "success": success, "failure": failure}, timeout_s
        )
        values = {
            base64.b64decode(pair["key"]).decode(): base64.b64decode(pair.get("value", ""))
            for response in reply.get("responses", ())
            for pair in response.get("response_range", {}).get("kvs", ())
        }
        return TransactionResult(reply.get("succeeded", False), values)

    async def get_status(self) -> EtcdStatus:
        """This has no timeout, which would add a TLS handshake to the work of a member that is short of CPU."""
        reply = await self._post_json("maintenance/status", {}, None)
        return EtcdStatus(reply["header"]["member_id"], reply.get("leader"), int(reply.get("dbSize", 0)))

    async def list_members(self) -> list[EtcdMember]:
        return _parse_members(await self._post_json("cluster/member/list", {}))

    async def add_learner(self, peer_url: str) -> list[EtcdMember]:
        """Add a non-voting member and return all members."""
        return _parse_members(await self._post_json("cluster/member/add", {"peerURLs": [peer_url], "isLearner": True}))

    async def promote_learner(self, member_id: str) -> None:
        await self._post_json("cluster/member/promote", {"ID": member_id})

    async def remove_member(self, member_id: str) -> None:
        await self._post_json("cluster/member/remove", {"ID": member_id})

    async def transfer_leadership(self, member_id: str) -> None:
        """Make `member_id` the etcd leader. Only the current etcd leader accepts this request."""
        await self._post_json("maintenance/transfer-leadership", {"targetID": member_id})
