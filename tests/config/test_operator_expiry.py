import pytest

from padsum.config.federation import Federation, OperatorSpec
from padsum.config.nodes import load_operator_config
from padsum.config.toml import encode_table, read_table
from padsum.operations.authority import load_authority
from padsum.operations.membership import add_operator
from padsum.operations.provision import provision_federation


@pytest.mark.parametrize("bundle_name", ["", "operator-admin"])
@pytest.mark.parametrize(("lifetime_days", "expected_text"), [(1e-9, "expired at"), (29, "expires in 29.0 days")])
def test_operator_is_warned_of_its_own_certificate(tmp_path, bundle_name, lifetime_days, expected_text):
    provision_federation(Federation(hospital_count=11, certificate_lifetime_days=lifetime_days), tmp_path)
    with pytest.warns(UserWarning, match=f"operator-admin: the certificate {expected_text}"):
        load_operator_config(tmp_path / bundle_name)


@pytest.mark.filterwarnings("error::UserWarning")
def test_certificate_with_over_30_days_left_gives_no_warning(tmp_path):
    provision_federation(Federation(hospital_count=11, certificate_lifetime_days=31), tmp_path)
    load_operator_config(tmp_path)


def test_expired_operator_is_named_although_a_read_only_one_is_chosen(tmp_path):
    provision_federation(Federation(hospital_count=11, certificate_lifetime_days=1e-9), tmp_path)
    path = tmp_path / "authority" / "federation.toml"
    path.write_bytes(encode_table(read_table(path) | {"certificate_lifetime_days": 365}))
    add_operator(load_authority(tmp_path), OperatorSpec(name="auditor", read_only=True))
    with pytest.warns(UserWarning, match="operator-admin: the certificate expired at"):
        assert load_operator_config(tmp_path).name == "operator-auditor"
