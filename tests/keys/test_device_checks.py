import re
import ssl
from datetime import timedelta

import pytest
from msgspec.structs import replace

from padsum.errors import ConfigError, PadsumError
from padsum.keys import diagnosis
from padsum.keys.delivery_check import decode_test, draw_test_keys, encode_test, fetch_test_keys
from padsum.operations.certificates import CertificateAuthority, encode_pem, encode_private_key, generate_private_key
from padsum.scheduling.capacity import SharedCapacity, Trunk
from padsum.transport.tls import create_server_context
from tests.support.key_device import start_mock_device
from tests.support.keys import start_key_network

TRUNK = Trunk(tuple(range(6)), tuple(range(6, 12)), 20_000)


@pytest.fixture(autouse=True)
def shorten_measurement(monkeypatch):
    monkeypatch.setattr(diagnosis, "MEASUREMENT_S", 0.1)


def load_config(network, hospital_id, settings, **key_fields):
    config = network.load_config(f"hospital-{hospital_id}")
    return replace(config, keys=replace(config.keys, devices=(settings,), **key_fields))


@pytest.mark.parametrize(
    ("fault", "expected_severity", "expected_text"),
    [
        (None, "ok", "each once"),
        ("repeats", "warning", "delivers the key again"),
        ("drops", "warning", "drops unfetched keys"),
        ("differs", "failure", "different keys"),
        ("loses", "failure", "dec_keys returned status=400"),
    ],
)
async def test_other_end_judges_dec_keys(network, device, fault, expected_severity, expected_text):
    device.keeps_fetched_keys = fault == "repeats"
    device.intercept = lambda call, request: device.copies.clear() if (fault, call) == ("drops", "enc_keys") else None
    code = encode_test(await draw_test_keys(load_config(network, 0, device.settings), device.settings, [1]))
    if fault in ("differs", "loses"):
        device.copies = {key_id: key[::-1] for key_id, key in device.copies.items() if fault == "differs"}
    test = decode_test(f" {code[:40]}\r\n{code[40:]}.")
    severity, text = await fetch_test_keys(load_config(network, 1, device.settings), test)
    assert (severity, expected_text in text) == (expected_severity, True)
    with pytest.raises(ConfigError, match="to hospital 1"):
        await fetch_test_keys(load_config(network, 2, device.settings), test)
    with pytest.raises(ConfigError, match="incomplete or damaged"):
        decode_test(code[:-5])


@pytest.mark.parametrize(
    ("generator_name", "value", "expected_text"),
    [("generate_id", "1", "same key ID"), ("generate_key", bytes(32), "repetition count")],
)
async def test_key_that_the_daemon_would_refuse_fails(network, device, generator_name, value, expected_text):
    setattr(device, generator_name, lambda: value)
    with pytest.raises(PadsumError, match=expected_text):
        await draw_test_keys(load_config(network, 0, device.settings), device.settings, [1])


@pytest.mark.parametrize(
    ("first_shared_id", "capacity", "expected_text"),
    [
        (12, SharedCapacity(), None),
        (6, SharedCapacity(trunks=(TRUNK,)), None),
        (6, SharedCapacity(), r"hospitals 6.* share one undeclared pool.*\[\[key.trunk"),
        (1, SharedCapacity(trunks=(TRUNK,)), "declare key.site_bytes_per_s"),
    ],
)
async def test_undeclared_pool_is_named(network, device, first_shared_id, capacity, expected_text):
    device.status |= {"max_key_count": 10_000, "max_key_per_request": 128}
    device.find_pool = lambda sender_id, recipient_id: min(recipient_id, first_shared_id)
    device.stored_counts.update(dict.fromkeys(range(12), 10_000))
    severity, text = await diagnosis.check_key_links(load_config(network, 0, device.settings, capacity=capacity))
    assert severity == ("warning" if expected_text else "ok")
    assert re.search(expected_text or "sustain", text)


@pytest.mark.parametrize(
    ("supply_fields", "expected_severity", "expected_text"),
    [
        ({"site_bytes_per_s": 500_000, "trunks": (TRUNK,)}, "ok", "limited by trunk 1"),
        ({"trunks": (Trunk(tuple(range(10)), (10, 11), 5000),)}, "ok", "in rounds of all hospitals"),
        ({"site_bytes_per_s": 1000, "trunks": (TRUNK,)}, "failure", "limited by the device of hospital"),
    ],
)
async def test_limiting_group_is_named(tmp_path, supply_fields, expected_severity, expected_text):
    async with start_key_network(tmp_path, **supply_fields) as network:
        severity, text = await diagnosis.check_key_links(network.load_config("hospital-0"))
    assert (severity, expected_text in text) == (expected_severity, True), text


@pytest.mark.parametrize(
    "expected_text", ["offers TLSv1.2 with ECDHE-ECDSA-AES256-SHA;", "refuses the client certificate"]
)
async def test_tls_mismatch_is_named(network, tmp_path, expected_text):
    credentials, fields = network.load_config("key-server-0").credentials, {}
    context = create_server_context(credentials)
    if "TLSv1.2" in expected_text:
        context.maximum_version = ssl.TLSVersion.TLSv1_2
        context.set_ciphers("ECDHE-ECDSA-AES256-SHA")
    else:
        authority, private_key = CertificateAuthority.create_self_signed("other"), generate_private_key()
        fields = {"certificate_path": tmp_path / "sae.pem", "key_path": tmp_path / "sae.key"}
        certificate = authority.issue_certificate("sae", private_key.public_key(), timedelta(days=1), [])
        fields["certificate_path"].write_bytes(encode_pem(certificate))
        fields["key_path"].write_bytes(encode_private_key(private_key))
    async with start_mock_device(credentials, context) as device:
        severity, text = await diagnosis.check_key_links(load_config(network, 0, replace(device.settings, **fields)))
    assert (severity, f"TLS mismatch: the server {expected_text}" in text) == ("failure", True), text
    assert not device.call_counts
