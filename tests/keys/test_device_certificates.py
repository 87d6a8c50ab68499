from datetime import UTC, datetime, timedelta

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from msgspec.structs import replace

from padsum.errors import ConfigError
from padsum.keys import diagnosis
from padsum.operations.certificates import CertificateAuthority, encode_pem, encode_private_key, generate_private_key
from padsum.transport.tls import Credentials
from tests.support.key_device import start_mock_device


def create_issuing_authority():
    root, private_key, now = CertificateAuthority.create_self_signed("root"), generate_private_key(), datetime.now(UTC)
    builder = x509.CertificateBuilder(
        root.certificate.subject,
        x509.Name.from_rfc4514_string("CN=issuer"),
        private_key.public_key(),
        1,
        now - timedelta(days=1),
        now + timedelta(days=1),
    ).add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
    return CertificateAuthority(builder.sign(root.private_key, hashes.SHA256()), private_key)


@pytest.mark.parametrize(("is_trusted", "expected_severity"), [(True, "ok"), (False, "failure")])
async def test_issuing_authority_suffices_as_ca_path(network, tmp_path, monkeypatch, is_trusted, expected_severity):
    monkeypatch.setattr(diagnosis, "MEASUREMENT_S", 0.1)
    config, issuer, private_key = network.load_config("hospital-0"), create_issuing_authority(), generate_private_key()
    certificate = issuer.issue_certificate("device", private_key.public_key(), timedelta(days=1), ["127.0.0.1"])
    credentials = Credentials(config.credentials.authority_path, tmp_path / "device.pem", tmp_path / "device.key")
    credentials.certificate_path.write_bytes(encode_pem(certificate))
    credentials.private_key_path.write_bytes(encode_private_key(private_key))
    (tmp_path / "ca.pem").write_bytes(encode_pem((issuer if is_trusted else create_issuing_authority()).certificate))
    async with start_mock_device(credentials) as device:
        devices = (replace(device.settings, ca_path=tmp_path / "ca.pem"),)
        keys = replace(config.keys, devices=devices, parameter_count=1000)
        assert (await diagnosis.check_key_links(replace(config, keys=keys)))[0] == expected_severity


async def test_encrypted_key_is_refused_by_name(network, tmp_path):
    config, key_path = network.load_config("hospital-0"), tmp_path / "sae.key"
    encryption = serialization.BestAvailableEncryption(b"example")
    key_path.write_bytes(
        generate_private_key().private_bytes(serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, encryption)
    )
    device = replace(
        config.keys.get_device(0, 1), certificate_path=config.credentials.certificate_path, key_path=key_path
    )
    with pytest.raises(ConfigError, match=r"sae\.key is encrypted.*openssl pkey"):
        await diagnosis.check_key_links(replace(config, keys=replace(config.keys, devices=(device,))))
