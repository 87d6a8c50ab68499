import shutil
from pathlib import Path

import pytest

from padsum.config.federation import HospitalSpec, parse_federation
from padsum.config.key_devices import check_key_ages
from padsum.config.nodes import load_hospital_config
from padsum.config.toml import convert_table
from padsum.errors import ConfigError
from padsum.launcher.daemon import run_node
from padsum.operations.authority import load_authority
from padsum.operations.doctor import check_bundle
from padsum.operations.membership import add_hospital, replace_key
from padsum.operations.provision import provision_federation
from tests.operations.test_succession import run_command

CONFIRMATION = "key_age_is_confirmed = true\n"
AGE = "max_key_age_s = 600.0\n"
STORED_AGE = "max_key_age_s = 600.0  # Of the device.\n"


def build_hospital_table(**settings):
    return {"key_device": [{"address": "127.0.0.1:9"} | settings]}


def run_init(directory, **settings):
    provision_federation(parse_federation({"hospital": [build_hospital_table(**settings)] * 12}, "test"), directory)


def replace_text(path, old_text, new_text=""):
    text = path.read_text()
    assert old_text in text
    path.write_text(text.replace(old_text, new_text))


def test_new_device_needs_a_stated_key_age(tmp_path):
    with pytest.raises(ConfigError, match=r'"127\.0\.0\.1:9" needs max_key_age_s'):
        run_init(tmp_path)
    run_init(tmp_path, max_key_age_s=600)
    check_key_ages(load_hospital_config(tmp_path / "hospital-0"))
    with pytest.raises(ConfigError, match="needs max_key_age_s"):
        add_hospital(load_authority(tmp_path), convert_table(build_hospital_table(), HospitalSpec, "test"))
    spec = convert_table(build_hospital_table(max_key_age_s=600), HospitalSpec, "test")
    check_key_ages(load_hospital_config(add_hospital(load_authority(tmp_path), spec).bundle_directory))


def test_server_that_reports_lifetimes_needs_no_key_age(tmp_path):
    run_init(tmp_path, standard_only=False)
    check_key_ages(config := load_hospital_config(tmp_path / "hospital-0"))
    assert config.keys.devices[0].remaining_lifetime_s == 900


@pytest.mark.parametrize(
    ("stored_text", "expected_text", "stated_text"),
    [
        (STORED_AGE, "may be the default of an earlier release", AGE + CONFIRMATION),
        (STORED_AGE, "may be the default of an earlier release", "max_key_age_s = 300\n"),
        ("# No age.\n", "needs max_key_age_s", "max_key_age_s = 0\n"),
    ],
)
def test_hospital_does_not_start_until_the_key_age_is_stated(tmp_path, stored_text, expected_text, stated_text):
    run_init(tmp_path, max_key_age_s=600)
    replace_text(path := tmp_path / "hospital-0/node.toml", AGE + CONFIRMATION, stored_text)
    (finding,) = check_bundle(path.parent, is_offline=True)
    assert finding.severity == "failure" and expected_text in finding.detail
    with pytest.raises(ConfigError, match=expected_text):
        run_node(load_hospital_config(path.parent), pytest.fail)
    replace_text(path, stored_text, stated_text)
    assert check_bundle(path.parent, is_offline=True)[0].severity == "ok"


def test_rebuilt_bundle_does_not_confirm_a_default_that_the_authority_has_stored(tmp_path):
    run_init(tmp_path, max_key_age_s=600)
    replace_text(tmp_path / "authority/federation.toml", CONFIRMATION)
    (tmp_path / "hospital-0").rename(tmp_path / "sent")
    with pytest.raises(ConfigError, match="may be the default of an earlier release"):
        check_key_ages(replace_key(load_authority(tmp_path), "hospital-0"))


def test_init_does_not_confirm_a_default_that_an_authority_has_stored(tmp_path):
    run_init(tmp_path / "old", max_key_age_s=600)
    run_command("init", path := tmp_path / "old/authority/federation.toml", "--output", tmp_path / "confirmed")
    replace_text(copy := Path(shutil.copy(path, tmp_path)), CONFIRMATION)
    with pytest.raises(ConfigError, match=r"hospital\[0\]\.key_device\.max_key_age_s = 600 may be the default"):
        run_command("init", copy, "--output", tmp_path / "new")
    assert not (tmp_path / "new").exists()


def test_init_confirms_the_same_age_in_a_file_that_a_person_has_written(tmp_path):
    table = '[[hospital]]\n[[hospital.key_device]]\naddress = "127.0.0.1:9"\nlifetime_s = 900\n' + AGE
    (path := tmp_path / "federation.toml").write_text(table * 12)
    run_command("init", path, "--output", tmp_path / "new")
    assert load_hospital_config(tmp_path / "new/hospital-0").keys.devices[0].key_age_is_confirmed
