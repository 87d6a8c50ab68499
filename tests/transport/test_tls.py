import asyncio
import shutil
import subprocess
import sys

import pytest
import uvloop

from padsum.config.federation import Federation
from padsum.config.nodes import load_coordinator_config, load_hospital_config
from padsum.operations.authority import load_authority
from padsum.operations.provision import provision_federation
from padsum.operations.renewal import install_local_renewals, renew_certificates
from padsum.transport.pem import read_certificate
from padsum.transport.tls import create_client_context, create_server_context

# OpenSSL detects a fork by the process ID. Both runs are the first process of a namespace, so it sees none, as in a VM.
RESUMED_CLIENT_SCRIPT = """
import contextlib, ctypes, os, ssl, sys
from pathlib import Path
from padsum.config.nodes import load_hospital_config
from padsum.transport.tls import create_client_context

def create_hello():
    outgoing = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), outgoing).do_handshake()
    return outgoing.read()

CLONE_NEWPID = 0x20000000
context = create_client_context(load_hospital_config(Path(sys.argv[1])).credentials)
create_hello()
assert ctypes.CDLL(None).unshare(CLONE_NEWPID) == 0
if os.fork():
    os.wait()
assert os.getpid() == 1
print(create_hello().hex())
"""


def test_two_runs_from_one_snapshot_start_different_handshakes(tmp_path):
    """Otherwise the second run would accept a recording of the first run's new connection."""
    prefix = ["unshare", "--pid", "--fork"]
    if not shutil.which("unshare") or subprocess.run([*prefix, "true"], capture_output=True).returncode:
        pytest.skip("this user cannot create a PID namespace")
    provision_federation(Federation(hospital_count=11), tmp_path)
    command = [*prefix, sys.executable, "-c", RESUMED_CLIENT_SCRIPT, tmp_path / "hospital-0"]
    first_hello, second_hello = subprocess.check_output(command).split()
    assert first_hello != second_hello


def get_peer_serial_number(writer):
    return int(writer.get_extra_info("peercert")["serialNumber"], 16)


@pytest.mark.parametrize("run_loop", [asyncio.run, uvloop.run])
def test_both_ends_present_a_renewed_certificate_and_survive_a_broken_one(tmp_path, run_loop):
    provision_federation(Federation(hospital_count=11), tmp_path)
    configs = load_coordinator_config(tmp_path / "coordinator-0"), load_hospital_config(tmp_path / "hospital-0")
    server_context = create_server_context(configs[0].credentials)
    client_context = create_client_context(configs[1].credentials)

    def send_serial_number(_, writer):
        writer.write(b"%d\n" % get_peer_serial_number(writer))
        writer.close()

    async def exchange_serial_numbers():
        async with await asyncio.start_server(send_serial_number, "127.0.0.1", 0, ssl=server_context) as server:
            reader, writer = await asyncio.open_connection(*server.sockets[0].getsockname(), ssl=client_context)
            serial_numbers = [get_peer_serial_number(writer), int(await reader.readline())]
            writer.close()
            return serial_numbers

    previous = run_loop(exchange_serial_numbers())
    for config in configs:
        renew_certificates(authority := load_authority(tmp_path), [config.name])
        install_local_renewals(authority, [config.name])
    expected = [read_certificate(config.credentials.certificate_path).serial_number for config in configs]
    assert run_loop(exchange_serial_numbers()) == expected != previous
    for config in configs:
        config.credentials.certificate_path.write_text("truncated")
    assert run_loop(exchange_serial_numbers()) == expected
