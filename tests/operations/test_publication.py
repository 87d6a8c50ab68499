"""The order in which `padsum member` commands deliver a roster."""

import asyncio
import contextlib

import aiohttp
import pytest

from padsum.config.federation import Federation
from padsum.operations import rosters
from padsum.operations.client import NoLeaderError, OperatorClient
from padsum.operations.provision import provision_federation


@pytest.mark.parametrize("first_outcome", ["commit", "error", "silence"])
def test_leader_is_asked_first_but_cannot_withhold_the_roster(tmp_path, monkeypatch, first_outcome):
    async def change_roster(client, signed_roster):
        recipients.append("leader")
        if len(recipients) == 1 and first_outcome == "error":
            raise NoLeaderError
        if len(recipients) == 1 and first_outcome == "silence":
            await asyncio.Event().wait()

    async def call_all(client, request, reply_type):
        recipients.append("coordinators")
        return dict.fromkeys(client.coordinators)

    def post_roster(session, url, **options):
        recipients.append("key server")
        return contextlib.nullcontext()

    recipients = []
    provision_federation(Federation(hospital_count=11), tmp_path)
    monkeypatch.setattr(OperatorClient, "change_roster", change_roster)
    monkeypatch.setattr(OperatorClient, "call_all", call_all)
    monkeypatch.setattr(aiohttp.ClientSession, "post", post_roster)

    rosters.publish_roster(tmp_path / "operator-admin", print)

    assert recipients == ["leader", "key server", "coordinators", "leader"]
