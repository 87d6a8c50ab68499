import asyncio
import contextlib
import errno
import shutil
from unittest import mock

import pytest
from cryptography.hazmat.primitives.serialization import Encoding

from padsum.config.federation import Federation, HospitalSpec, OperatorSpec
from padsum.config.nodes import load_coordinator_config, load_operator_config, read_latest_roster
from padsum.config.roster_writer import RosterWriteError
from padsum.coordinator import maintenance_requests, operator, requests
from padsum.coordinator.rosters import LatestRoster
from padsum.errors import PadsumError
from padsum.operations import membership
from padsum.operations.authority import load_authority, sign_operator_key
from padsum.operations.provision import provision_federation
from padsum.protocol.errors import ProtocolError
from padsum.protocol.log import LogState
from padsum.replication.errors import ReplicationError
from padsum.storage import FileReadError, write_durably
from padsum.transport import sessions
from padsum.transport.pem import read_certificate
from padsum.transport.rpc import AccessDeniedError, NotLeaderError
from tests.support.hung_disk import block_fsync
from tests.support.read_errors import fail_reads
from tests.support.waiting import WAIT_TIMEOUT_S, wait_until_async


@pytest.fixture
def config(tmp_path, monkeypatch):
    monkeypatch.setattr(sessions, "_revoked_etcd_serials", set())
    provision_federation(Federation(hospital_count=12), tmp_path / "federation")
    config = load_coordinator_config(tmp_path / "federation/coordinator-0")
    config.data_directory.mkdir()
    return config


async def test_revocation_holds_on_a_full_disk_and_is_stored_later(config):
    def write_file(path, content):
        if is_full:
            raise OSError(errno.ENOSPC, "No space left on device")
        write_durably(path, content)

    authority, is_full = load_authority(config.bundle_directory.parent), True
    rosters = LatestRoster(config, lambda: None, write_file)
    membership.remove_member(authority, "coordinator-2")

    rosters.offer_roster(signed_roster := authority.read_roster())

    assert sessions.get_revoked_etcd_serials() == set(signed_roster.roster.revoked_etcd_serials)
    with pytest.raises(RosterWriteError, match=r"version=2 is not stored.*No space"):
        await rosters.writer.confirm_write(signed_roster)
    assert read_latest_roster(config) == config.signed_roster
    is_full = False
    rosters.store_roster()
    await rosters.writer.wait_for_writes()
    assert read_latest_roster(config) == signed_roster


async def test_unreadable_roster_does_not_undo_a_revocation(config):
    membership.remove_member(authority := load_authority(config.bundle_directory.parent), "coordinator-2")
    rosters = LatestRoster(config, lambda: None)
    await rosters.writer.confirm_write(authority.read_roster())

    with fail_reads("data/roster.json"), pytest.raises(FileReadError, match=r"data/roster\.json: Input/output error"):
        read_latest_roster(config)


@pytest.mark.parametrize("name", ["node.toml", "roster.json", "signing.key"])
def test_io_error_in_a_bundle_is_no_config_error_so_that_systemd_restarts_the_daemon(config, name):
    with fail_reads(name), pytest.raises(FileReadError):
        load_coordinator_config(config.bundle_directory).load_signer()


async def test_revocation_holds_on_a_hung_disk_and_rosters_are_stored_in_order(config):
    authority = load_authority(config.bundle_directory.parent)
    membership.remove_member(authority, "hospital-7")
    earlier = authority.read_roster()
    membership.remove_member(authority, "coordinator-2")
    later = authority.read_roster()
    service = operator.OperatorService(config, mock.Mock(state=LogState()), mock.Mock(), lambda: None)

    with block_fsync() as descriptors:
        service.rosters.offer_roster(earlier)
        await wait_until_async(lambda: descriptors)
        reply = asyncio.create_task(service.handle_request(requests.OfferRoster(later)))
        done, _ = await asyncio.wait([reply], timeout=1.5)
        assert not done, "a roster is confirmed before it is stored"
        assert sessions.get_revoked_etcd_serials() == set(later.roster.revoked_etcd_serials)
        assert len(descriptors) == 1

    await reply
    assert read_latest_roster(config) == later


async def test_committed_roster_prevails_over_an_offered_fork(config, tmp_path):
    authority, committed = load_authority(config.bundle_directory.parent), None
    restored = load_authority(shutil.copytree(authority.directory, tmp_path / "restored/authority").parent)
    membership.remove_member(authority, "7")
    for _ in range(2):
        membership.add_hospital(restored, HospitalSpec())
    rosters = LatestRoster(config, lambda: committed)
    rosters.offer_roster(restored.read_roster())
    await rosters.writer.wait_for_writes()

    committed = authority.read_roster()

    rosters.store_roster()
    await rosters.writer.wait_for_writes()
    assert rosters.signed_roster == read_latest_roster(config) == committed
    with pytest.raises(ProtocolError, match="lacks the removal of hospital-7"):
        rosters.offer_roster(restored.read_roster())


async def test_roster_change_that_loses_its_term_goes_to_the_next_leader(config, monkeypatch):
    membership.remove_member(authority := load_authority(config.bundle_directory.parent), "coordinator-2")
    term = mock.MagicMock(
        leader=mock.Mock(state=LogState(signed_roster=config.signed_roster), job=mock.Mock(history=None))
    )
    term.commit_change = mock.AsyncMock(side_effect=ReplicationError("the outcome is unknown"))
    term.quiesce_rounds = contextlib.nullcontext
    service = operator.OperatorService(config, mock.Mock(state=LogState()), mock.Mock(), lambda: term)
    monkeypatch.setattr(service, "_confirm_term", mock.AsyncMock(return_value=term))

    with pytest.raises(NotLeaderError, match="the outcome is unknown"):
        await service.handle_request(requests.ChangeRoster(authority.read_roster()))


async def test_committed_roster_is_confirmed_without_a_wait_for_the_active_round(config, monkeypatch):
    membership.remove_member(authority := load_authority(config.bundle_directory.parent), "hospital-7")
    term = mock.MagicMock(leader=mock.Mock(state=LogState(signed_roster=authority.read_roster())))
    service = operator.OperatorService(config, mock.AsyncMock(state=LogState()), mock.Mock(), lambda: term)
    monkeypatch.setattr(service, "_confirm_term", mock.AsyncMock(return_value=term))

    await service.handle_request(requests.ChangeRoster(authority.read_roster()))

    term.quiesce_rounds.assert_not_called()


@pytest.mark.parametrize("is_isolated", [False, True])
async def test_request_after_a_start_waits_for_the_rosters_of_the_hospitals(config, monkeypatch, is_isolated):
    """A restored coordinator that reaches no other node serves a revoked operator until it gets the roster."""

    def count_hospitals():
        """The hospitals connect, and offer their roster, only after the request has arrived."""
        if is_isolated:
            return 0
        service.rosters.offer_roster(authority.read_roster())
        return 12

    async def serve_requests(connection, request_type, handle_request):
        await handle_request(requests.GetLogSummary())

    authority = load_authority(config.bundle_directory.parent)
    certificate = read_certificate(
        membership.add_operator(authority, OperatorSpec(name="zoe")).credentials.certificate_path
    )
    membership.remove_member(authority, "operator-zoe")
    monkeypatch.setattr(operator, "serve_requests", serve_requests)
    monkeypatch.setattr(operator, "ROSTER_OFFER_TIMEOUT_S", 0.1 if is_isolated else WAIT_TIMEOUT_S)
    replica = mock.Mock(state=LogState())
    service = operator.OperatorService(config, replica, mock.Mock(), lambda: None, count_hospitals=count_hospitals)
    monkeypatch.setattr(service, "handle_request", mock.AsyncMock())

    connection = mock.Mock(get_peer_certificate=lambda: certificate.public_bytes(Encoding.DER))
    if is_isolated:
        await service.serve_operator(connection)
        service.rosters.offer_roster(authority.read_roster())

    with pytest.raises(AccessDeniedError, match="revoked"):
        await service.serve_operator(connection)
    assert service.handle_request.await_count == is_isolated


async def test_key_that_the_roster_does_not_record_can_only_deliver_a_roster(config, monkeypatch):
    async def serve_requests(connection, request_type, handle_request):
        with pytest.raises(AccessDeniedError, match="another key"):
            await handle_request(requests.GetPeerExpiryTimes())
        await handle_request(requests.OfferRoster(authority.read_roster()))
        await handle_request(requests.GetPeerExpiryTimes())

    authority = load_authority(config.bundle_directory.parent)
    monkeypatch.setattr(operator, "serve_requests", serve_requests)
    service = operator.OperatorService(config, mock.Mock(state=LogState()), mock.Mock(), lambda: None)
    service.rosters.offer_roster(membership.replace_key(authority, "operator-admin").signed_roster)
    certificate = read_certificate(membership.replace_key(authority, "operator-admin").credentials.certificate_path)

    await service.serve_operator(mock.Mock(get_peer_certificate=lambda: certificate.public_bytes(Encoding.DER)))


@pytest.mark.parametrize(
    ("name", "hospital_count", "signed_name", "expected_message"),
    [
        ("zoe", 0, "zoe", "may have missed a revocation"),
        ("zoe", 0, "admin", "signature of the roster authority is invalid"),
        ("zoe", 1, None, "revoked"),
        ("admin", 0, None, "may have missed a revocation"),
        ("admin", 0, "admin", None),
        ("admin", 1, None, None),
    ],
)
async def test_forced_recovery_needs_a_hospital_or_the_authority(
    config, monkeypatch, name, hospital_count, signed_name, expected_message
):
    def count_hospitals():
        if hospital_count:
            asyncio.get_running_loop().call_soon(service.rosters.offer_roster, authority.read_roster())
        return hospital_count

    async def serve_requests(connection, request_type, handle_request):
        signature = sign_operator_key(operators[signed_name]) if signed_name else b""
        await handle_request(maintenance_requests.ForceRecovery(None, signature))

    authority = load_authority(directory := config.bundle_directory.parent)
    operators = {"admin": load_operator_config(directory)}
    operators["zoe"] = membership.add_operator(authority, OperatorSpec(name="zoe"))
    membership.remove_member(authority, "operator-zoe")
    monkeypatch.setattr(operator, "serve_requests", serve_requests)
    monkeypatch.setattr(operator, "ROSTER_OFFER_TIMEOUT_S", 0)
    replica = mock.Mock(state=LogState())
    service = operator.OperatorService(config, replica, mock.Mock(), lambda: None, count_hospitals=count_hospitals)
    monkeypatch.setattr(service, "handle_request", mock.AsyncMock())
    certificate = read_certificate(operators[name].credentials.certificate_path).public_bytes(Encoding.DER)

    with pytest.raises(PadsumError, match=expected_message) if expected_message else contextlib.nullcontext():
        await service.serve_operator(mock.Mock(get_peer_certificate=lambda: certificate))

    assert service.handle_request.called == (expected_message is None)
