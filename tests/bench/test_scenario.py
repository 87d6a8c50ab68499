from pathlib import Path

import pytest

from padsum.bench.provision import build_federation
from padsum.bench.scenario import read_scenario
from padsum.errors import ConfigError

SCENARIO_PATHS = sorted((Path(__file__).parents[2] / "scenarios").glob("*.toml"))


def write_scenario(tmp_path, text):
    path = tmp_path / "scenario.toml"
    path.write_text(text)
    return path


@pytest.mark.parametrize("path", SCENARIO_PATHS, ids=lambda path: path.stem)
def test_shipped_scenario_gives_a_valid_federation(path):
    scenario = read_scenario(path)
    federation = build_federation(scenario, {}, path)
    assert scenario.name == path.stem
    assert federation.get_hospital_count() == scenario.federation.hospitals
    assert federation.rounds.interval_s == scenario.federation.round_interval_s


def test_empty_file_is_the_reference_network(tmp_path):
    scenario = read_scenario(write_scenario(tmp_path, ""))
    federation = build_federation(scenario, {}, "test")
    assert (scenario.duration_s, scenario.federation.parameters, scenario.training.duration_s) == (120, 150_000, 0.2)
    assert (federation.get_hospital_count(), federation.get_coordinator_count()) == (40, 3)
    assert (federation.get_policy().collusion_threshold, federation.get_policy().min_participants) == (4, 14)
    assert (federation.key.rate_bytes_per_s, federation.key.lifetime_s) == (10_000, 900)


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ("durations = 3", "durations = 3: unknown key"),
        ("[key]\nrate = 3", "key.rate = 3: unknown key"),
        ("[policy]\nthreshold = 3", "policy.threshold = 3: unknown key"),
        ("[policy]\nmin_participants = 9", "min_participants=9"),
        ("duration_s = 0", "duration_s = 0"),
        ("duration_s = inf", "duration_s"),
        ("[federation]\ncoordinators = 4", "federation.coordinators = 4"),
        ('[[fault]]\naction = "explode"', 'action = "explode"'),
        ('[[fault]]\naction = "wipe_disk"\ntarget = "key_server"', "not target='key_server'"),
        ('[[fault]]\naction = "restore_old_disk"', "requires the key age_s"),
        ("[[fault]]\nfactor = 0.5", "factor=0.5 has no meaning"),
        ('[[fault]]\naction = "slow_disk"', "requires the key fsync_s"),
        ('[[fault]]\npeer = "leader"', "peer='leader' has no meaning"),
        ("[network]\nbandwidth_sigma = 1", "needs uplink_bytes_per_s"),
        ("[[fault]]\ncount = 41", "count=41 exceeds"),
        ("[[fault]]\nindexes = [40]", "must be below 40"),
        ("[[fault]]\ncount = 1\nindexes = [3]", "exclude each other"),
        ('[[fault]]\naction = "corrupt_key"\ntarget = "link"\nindexes = [1]', "pairs of hospital IDs"),
        ('[[fault]]\naction = "corrupt_key"\ntarget = "link"\nindexes = [[1, 2], [2, 1]]', "twice"),
        ("[[dropout]]\ncount = 30\n[[dropout]]\ncount = 11", "add up to 41"),
        ("[rounds]\ngraph_degree = 13", 'needs rounds.scheme="graph"'),
        ("[jobs]\ncount = 2", "double brackets"),
        ("[[jobs]]\ninterval = 2", "did you mean interval_s"),
        ("[[jobs]]\ninterval_s = 0.001", "must be 0 or at least 0.1"),
        ("[[jobs]]\nweight = 0", "jobs[0].weight = 0"),
        ("[[jobs]]\nhospitals = 41", "jobs[0].hospitals=41 exceeds"),
        ("[[jobs]]\nhospital_ids = [3, 40]", "jobs[0].hospital_ids has 40"),
        ("[[jobs]]\nhospital_ids = [3, 3]", "names hospital 3 twice"),
        ("[[jobs]]\nhospital_ids = [3]\nhospitals = 20", "exclude each other"),
        ("[[jobs]]\nhospital_zipf_exponent = 1", "needs hospitals"),
        ("[[jobs]]\nstart_s = 5\nstop_s = 5", "must exceed start_s"),
        ('[[jobs]]\ncount = 2\n[[jobs]]\nname = "job-1"', "two jobs have name='job-1'"),
        ('[[jobs]]\ncount = 10000\n[[jobs]]\nname = "b"', "add up to 10001"),
        ("federation.parameters = 9\n[[jobs]]", "federation.parameters=9 has no meaning with [[jobs]]"),
        ("job.parameter_count = 9\n[[jobs]]", "set parameters there"),
        ("[[key.trunk]]\nside_a = [0]\nside_b = [1, 40]\nbytes_per_s = 9", "key.trunk[0] has 40"),
        ("federation.key_servers = 2\nkey.site_bytes_per_s = 9", "cannot share a pool"),
    ],
)
def test_invalid_scenario_is_refused_by_key(tmp_path, text, expected_message):
    with pytest.raises(ConfigError) as error:
        build_federation(read_scenario(write_scenario(tmp_path, text)), {}, "test")
    assert expected_message in str(error.value)


def test_overrides_replace_single_keys(tmp_path):
    path = write_scenario(tmp_path, "[key]\nlifetime_s = 90\nrate_sigma = 0.3")
    scenario = read_scenario(path, {"key": {"rate_sigma": 0.6}, "dropout": [{"count": 2}]})
    assert (scenario.key.lifetime_s, scenario.key.rate_sigma, scenario.dropouts[0].count) == (90, 0.6, 2)


def test_an_assigned_table_replaces_the_whole_table(tmp_path):
    path = write_scenario(tmp_path, "[network]\nround_trip_ms = 80\n[key]\nlifetime_s = 90\nrate_sigma = 0.3")
    scenario = read_scenario(path, assignments=["network={}", "key={rate_sigma=0.6}", "key.initial_age_s=5"])
    assert not scenario.network.needs_proxy
    assert (scenario.key.lifetime_s, scenario.key.rate_sigma, scenario.key.initial_age_s) == (900, 0.6, 5)
