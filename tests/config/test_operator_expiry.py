import pytest

from padsum.config.federation import Federation
from padsum.config.nodes import load_operator_config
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
