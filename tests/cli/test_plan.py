import json

import pytest
from typer.testing import CliRunner

from padsum.cli.main import create_app
from padsum.errors import ConfigError


def run_plan(*arguments):
    return CliRunner().invoke(create_app(), ["plan", *map(str, arguments)], catch_exceptions=False).output


def test_uniform_links_match_the_closed_form():
    report = json.loads(run_plan("--dropouts", 0, "--json"))

    assert 6 < report["key_bits_per_value"] < 7
    schemes, vector_bytes = report["schemes"], 150_000 * report["key_bits_per_value"] / 8
    assert schemes["graph, complete"]["fastest_cadence_s"] == pytest.approx(vector_bytes / 10_000, rel=0.01)
    assert schemes["graph, degree 13"]["fastest_cadence_s"] == pytest.approx(vector_bytes / 30_000, rel=0.01)
    assert schemes["striped"]["spare_count"] == 1
    link_bytes = 2 * vector_bytes / (40 - 1 - 4)
    assert schemes["striped"]["key_bytes_per_link"] == pytest.approx(link_bytes, rel=0.02)
    assert schemes["striped"]["min_rate_bytes_per_s"] == pytest.approx(link_bytes / 180, rel=0.02)


def test_recommended_compression_sustains_the_cadence():
    arguments = ("--hospitals", 16, "--rate", "50 B/s", "--json")
    report = json.loads(run_plan(*arguments))
    assert report["schemes"]["striped"]["fastest_cadence_s"] > 180
    assert report["schemes"]["graph, complete"]["does_key_expire_first"]

    compressed = json.loads(run_plan(*arguments, "--coordinate-fraction", report["recommended_coordinate_fraction"]))
    assert compressed["schemes"]["striped"]["fastest_cadence_s"] <= 180


def test_limiting_link_is_named_as_text(tmp_path):
    path = tmp_path / "links.csv"
    path.write_text("hospital_a,hospital_b,rate\n[bold]North,South,9000\n")

    output = run_plan("--links", path, "--hospitals", 11, "--rate", 10_000)

    assert "graph, complete: [bold]North - South (9.0 KB/s)" in output
    assert "epsilon 8" in output


def test_only_hubs_are_holders():
    striped = json.loads(run_plan("--hospitals", 20, "--hubs", 12, "--json"))["schemes"]["striped"]

    assert striped["holder_count"] <= 12
    assert not striped["left_out_hospitals"]


@pytest.mark.parametrize("options", [(), ("--outage", 86_400), ("--standard-devices",)])
def test_sites_that_are_down_are_missing_from_the_rounds(options):
    report = json.loads(run_plan("--hospitals", 20, "--downtime", "20%", *options, "--json"))

    assert (report["downtime_fraction"], report["dropout_count"]) == (0.2, 0)
    assert report["schemes"]["striped"]["mean_participants"] == pytest.approx(16, abs=0.6)


def test_dead_network_sustains_no_round():
    assert json.loads(run_plan("--rate", 0, "--json"))["schemes"]["striped"] is None


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (("--hospitals", 5000), "--hospitals=5000"),
        (("--rate", "fast"), "--rate: rate 'fast'"),
        (("--dropouts", 30), "--dropouts=30"),
        (("--downtime", "9"), "--downtime=9"),
        (("--downtime", "often"), "--downtime='often'"),
        (("--downtime", "nan"), "--downtime=nan"),
        (("--downtime", "70%"), "--downtime=70% of 40 hospitals"),
        (("--downtime", "0.5", "--dropouts", 10), "--dropouts=10"),
        (("--threshold", 0), "collusion_threshold=0"),
        (("--cadence", "nan"), "--cadence=nan"),
        (("--bits", 5), "bits"),
        (("--links", "missing.csv"), "missing.csv"),
        (("--links", "links.csv", "--hubs", 20), "--hubs cannot be combined"),
    ],
)
def test_bad_option_is_refused_by_name(arguments, message):
    with pytest.raises(ConfigError, match=message):
        run_plan(*arguments)


def test_cadence_pays_for_the_busiest_link(tmp_path):
    path = tmp_path / "links.csv"
    slow_links = [(index, (index + 1) % 12) for index in range(12)] + [(0, 6)]
    path.write_text("a,b,rate\n" + "".join(f"{first},{second},138\n" for first, second in slow_links))

    striped = json.loads(run_plan("--links", path, "--rate", 10_000, "--json"))["schemes"]["striped"]

    assert 0.9 * striped["key_bytes_per_link"] / 10_000 <= striped["fastest_cadence_s"] < 60


def test_table_with_too_few_hospitals_names_the_file_and_the_options(tmp_path):
    path = tmp_path / "links.csv"
    path.write_text("hospital_a,hospital_b,rate\nNorth,South,9000\n")

    with pytest.raises(ConfigError, match=r"links\.csv names 2 hospitals.*--hospitals.*--rate"):
        run_plan("--links", path)


def test_hospital_with_too_few_links_is_named_and_gets_the_upgrades(tmp_path):
    path = tmp_path / "links.csv"
    path.write_text("a,b,rate\n" + "".join(f"Island,{peer},0\n" for peer in range(13)))
    arguments = "--links", path, "--hospitals", 16, "--rate", 10_000

    report = json.loads(run_plan(*arguments, "--json"))

    assert report["schemes"]["striped"]["left_out_hospitals"] == ["Island"]
    assert [link["hospitals"][1] for link in report["upgrades"]] == ["Island"] * 5
    assert "Island needs key on 2 more of its links" in run_plan(*arguments)


def test_upgrades_are_the_slow_links_and_raise_the_throughput(tmp_path):
    path = tmp_path / "links.csv"
    path.write_text("a,b,rate\n" + "".join(f"0,{peer},500\n" for peer in range(1, 6)))

    report = json.loads(run_plan("--links", path, "--hospitals", 16, "--rate", 10_000, "--json"))

    assert {link["hospitals"][1] for link in report["upgrades"]} == set("12345")
    assert report["upgraded_updates_per_hour"] > 1.05 * report["schemes"]["striped"]["updates_per_hour"]


@pytest.mark.parametrize(("added_count", "expected_hospitals"), [(1, ["Island"]), (2, [])])
def test_stated_number_of_missing_links_is_necessary_and_sufficient(tmp_path, added_count, expected_hospitals):
    path = tmp_path / "links.csv"
    path.write_text("a,b,rate\n" + "".join(f"Island,{peer},0\n" for peer in range(13 - added_count)))

    report = json.loads(run_plan("--links", path, "--hospitals", 16, "--rate", 10_000, "--json"))

    assert report["schemes"]["striped"]["left_out_hospitals"] == expected_hospitals


def test_cadence_whose_key_expires_before_the_rounds_timeout_is_not_approved():
    assert "sustain a round every 780 s" not in run_plan("--hospitals", 12, "--rate", "28 B/s", "--cadence", 780)


def test_links_that_never_hold_a_centering_round_are_not_approved():
    output = run_plan("--hospitals", 12, "--hubs", 6, "--rate", 8, "--coordinate-fraction", 0.02)
    assert "The links sustain a round" not in output


@pytest.mark.parametrize(("rate", "cadence_s", "lifetime_s"), [(28, 780, 900), (182, 115, 160)])
def test_links_that_never_hold_a_leaders_first_training_round_are_not_approved(rate, cadence_s, lifetime_s):
    arguments = "--hospitals", 12, "--cadence", cadence_s, "--lifetime", lifetime_s
    assert "The links sustain a round" not in run_plan(*arguments, "--rate", rate)
    assert "The links sustain a round" in run_plan(*arguments, "--rate", round(1.2 * rate))
