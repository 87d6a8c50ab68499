import json
import subprocess
import sys
from pathlib import Path

import pytest

from padsum.cli.main import COMMANDS
from padsum.config.nodes import load_hospital_config
from tests.support.cluster import run_padsum

HEAVY_LIBRARIES = {"aiohttp", "cryptography", "numpy", "PIL", "scipy", "torch"}


def test_building_the_command_line_imports_no_heavy_library():
    script = "import sys; from padsum.cli.main import create_app; create_app(); print(*sys.modules)"
    output = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, check=True).stdout
    assert HEAVY_LIBRARIES & set(output.split()) == set()


def test_help_lists_every_command():
    words = run_padsum("--help").stdout.split()
    assert [name for name, _, _ in COMMANDS if name not in words] == []


@pytest.mark.parametrize("command", ["hospital", "coordinator", "key-server", "up"])
def test_missing_bundle_is_a_configuration_error(tmp_path, command):
    error_text = run_padsum(command, tmp_path, expected_exit_code=2).stderr
    assert error_text.startswith(f"error: {tmp_path}")


def test_init_refuses_a_wrong_value_and_writes_nothing(tmp_path):
    (tmp_path / "federation.toml").write_text("hospital_count = 40\njob.clip_norm = 0.0")
    result = run_padsum("init", tmp_path / "federation.toml", "--output", tmp_path / "output", expected_exit_code=2)
    assert "job.clip_norm=0.0" in result.stderr
    assert not (tmp_path / "output").exists()


def test_doctor_names_each_problem_of_a_bundle(tmp_path):
    (tmp_path / "federation.toml").write_text("hospital_count = 11\nlearning.data = 'missing'")
    run_padsum("init", tmp_path / "federation.toml", "--output", tmp_path / "output")
    (tmp_path / "output" / "hospital-0" / "tls" / "private-key.pem").chmod(0o644)
    result = run_padsum("doctor", tmp_path / "output" / "hospital-0", "--json", expected_exit_code=1)
    failures = {item["check"]: item["detail"] for item in json.loads(result.stdout) if item["severity"] == "failure"}
    assert failures.keys() == {"secrets", "data", "coordinators", "key links"}
    assert "mode=644" in failures["secrets"]
    assert failures["coordinators"].startswith("0 of 3 reachable")
    assert failures["key links"].startswith("0 of 10 have key")
    run_padsum("doctor", tmp_path / "output" / "coordinator-0", "--offline")


def test_example_federation_is_provisioned_in_place_but_not_started_locally(tmp_path):
    inode = tmp_path.stat().st_ino
    run_padsum("init", Path(__file__).parents[2] / "examples" / "federation.toml", "--output", tmp_path)
    assert tmp_path.stat().st_ino == inode
    assert "is not a loopback address" in run_padsum("up", tmp_path, expected_exit_code=2).stderr
    run_padsum(
        "member",
        "add",
        tmp_path,
        "--offline",
        "--set",
        'key_device=[{address="kme.example.org:443", standard_only=false}]',
    )
    assert load_hospital_config(tmp_path / "hospital-40").keys.get_device(40, 0).address.host == "kme.example.org"


def test_subcommand_help_has_no_escaped_brackets():
    output = run_padsum("plan", "--help").stdout
    assert "[default: 8]" in output
    assert "\\" not in output


@pytest.mark.parametrize(("name", "cause"), [("missing", "does not exist"), ("", "has no node.toml")])
def test_wrong_directory_is_refused_with_the_expected_kind(tmp_path, name, cause):
    error_text = run_padsum("status", tmp_path / name, expected_exit_code=2).stderr
    assert f"{cause}: expected an operator's bundle" in error_text
    error_text = run_padsum("coordinator", tmp_path / name, expected_exit_code=2).stderr
    assert f"{cause}: expected one node's bundle from `padsum init`, such as DIR/coordinator-0" in error_text


def test_enrolled_bundle_without_its_keys_names_the_missing_step(tmp_path):
    run_padsum("certificate", "request", tmp_path / "site")
    (tmp_path / "federation.toml").write_text("hospital_count = 11\n[[hospital]]\nrequest = 'site/request.pem'")
    run_padsum("init", tmp_path / "federation.toml", "--output", tmp_path / "output")
    error_text = run_padsum("hospital", tmp_path / "output" / "hospital-0", expected_exit_code=2).stderr
    assert "enrolled by request" in error_text


def test_name_outside_the_output_encoding_is_escaped(tmp_path, monkeypatch):
    (tmp_path / "federation.toml").write_text("hospital_count = 11\n[[hospital]]\nname = 'Zoë'", encoding="utf-8")
    run_padsum("init", tmp_path / "federation.toml", "--output", tmp_path / "output")
    monkeypatch.setenv("PYTHONIOENCODING", "ascii")
    assert "Zo\\xeb" in run_padsum("member", "list", tmp_path / "output").stdout


def test_member_add_resolves_a_relative_data_path_from_the_working_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("federation.toml").write_text("hospital_count = 11")
    run_padsum("init", "federation.toml", "--output", "output")
    run_padsum("member", "add", "output", "--offline", "--data", "dataset")
    assert load_hospital_config(tmp_path / "output" / "hospital-11").learning.data == tmp_path / "dataset"


def test_member_add_asks_whether_a_site_is_a_removed_one(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("federation.toml").write_text("hospital_count = 13")
    run_padsum("init", "federation.toml", "--output", "output")
    run_padsum("member", "remove", "output", "hospital-3", "--offline")
    for options, message in [
        ((), "--new-site"),
        (["--returning=13"], "never"),
        (["--returning=3", "--new-site"], "exclude"),
    ]:
        assert message in run_padsum("member", "add", "output", "--offline", *options, expected_exit_code=2).stderr
    assert "hospital IDs [3]" in run_padsum("member", "add", "output", "--offline", "--returning", 3).stdout
    run_padsum("member", "add", "output", "--offline", "--new-site")
    run_padsum("member", "add", "output", "--offline", "--set", "learning.former_hospital_ids=[]")
    configs = [load_hospital_config(tmp_path / "output" / f"hospital-{index}") for index in (13, 14, 15)]
    assert [config.learning.former_hospital_ids for config in configs] == [(3,), (), ()]
