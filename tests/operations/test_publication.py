"""How `padsum member` commands deliver a roster."""

import asyncio
import contextlib
import re
import shutil
from unittest.mock import AsyncMock

import aiohttp
import pytest

from padsum.config.federation import Federation
from padsum.operations import membership, rosters
from padsum.operations.authority import load_authority
from padsum.operations.client import CoordinatorsUnavailableError, NoLeaderError, OperatorClient
from padsum.operations.provision import provision_federation


@pytest.mark.parametrize("first_outcome", ["commit", "error", "silence"])
@pytest.mark.parametrize("are_writes_late", [False, True])
def test_leader_is_asked_first_but_cannot_withhold_the_roster(tmp_path, monkeypatch, first_outcome, are_writes_late):
    async def change_roster(client, signed_roster):
        recipients.append("leader")
        if len(recipients) == 1 and first_outcome == "error":
            raise NoLeaderError
        if len(recipients) == 1 and first_outcome == "silence":
            await asyncio.Event().wait()

    async def call_all(client, request, reply_type):
        recipients.append("coordinators")
        if are_writes_late:
            raise CoordinatorsUnavailableError("no coordinator answers")
        return dict.fromkeys(client.coordinators)

    def post_roster(session, method, url, **options):
        recipients.append("key server")
        return contextlib.nullcontext(AsyncMock())

    recipients = []
    provision_federation(Federation(hospital_count=11), tmp_path)
    monkeypatch.setattr(OperatorClient, "change_roster", change_roster)
    monkeypatch.setattr(OperatorClient, "call_all", call_all)
    monkeypatch.setattr(aiohttp.ClientSession, "request", post_roster)

    rosters.publish_roster(tmp_path / "operator-admin", print)

    assert recipients == ["leader", "key server", "coordinators", "leader"]


def test_advice_after_an_outage_publishes_the_removal_from_another_machine(tmp_path, monkeypatch):
    async def send_roster(config, signed_roster, report):
        sent_rosters.append(signed_roster.roster)
        if len(sent_rosters) == 1:
            raise NoLeaderError

    sent_rosters, lines = [], []
    provision_federation(Federation(hospital_count=12), directory := tmp_path / "federation")
    bundle = shutil.copytree(directory / "operator-admin", tmp_path / "laptop")
    membership.remove_member(load_authority(directory), "hospital-3")
    monkeypatch.setattr(rosters, "fetch_rosters", lambda _: [])
    monkeypatch.setattr(rosters, "_send_roster", send_roster)
    with pytest.raises(rosters.UnpublishedRosterError) as failure:
        rosters.publish_roster(directory, print)

    rosters.publish_roster(bundle, lines.append)
    shutil.copy(re.search(r"copy (\S+) into a valid operator's bundle", str(failure.value))[1], bundle)
    rosters.publish_roster(bundle, print)

    assert "a later version, it is NOT published" in lines[-1]
    assert [3 in roster.hospital_ids for roster in sent_rosters] == [False, True, False]
