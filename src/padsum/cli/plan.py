"""`padsum plan`."""

import math
from pathlib import Path
from typing import Annotated

import typer

DEFAULT_HOSPITAL_COUNT = 40
DEFAULT_RATE_BYTES_PER_S = 10_000.0


def plan_key_budget(
    context: typer.Context,
    hospital_count: Annotated[
        int | None, typer.Option("--hospitals", help="Number of hospitals. Default: those in --links, or 40.")
    ] = None,
    hub_count: Annotated[
        int | None, typer.Option("--hubs", min=1, help="Only links that touch one of this many hospitals exist.")
    ] = None,
    rate_text: Annotated[
        str | None,
        typer.Option(
            "--rate",
            metavar="RATE",
            help="Key rate of each link, both directions together: 10000 (B/s, the default), '10 KB/s' or '80 kbit/s'. "
            "With --links, the rate of the links that the table omits.",
        ),
    ] = None,
    table_path: Annotated[
        Path | None,
        typer.Option("--links", metavar="FILE.csv", help="A table with the columns hospital_a, hospital_b and rate."),
    ] = None,
    site_rate_text: Annotated[
        str | None,
        typer.Option("--site-rate", metavar="RATE", help="Key rate of each site's device: all of its links together."),
    ] = None,
    trunk_texts: Annotated[
        list[str] | None,
        typer.Option(
            "--trunk",
            metavar="A:B=RATE",
            help="All links between two sets of hospitals share a rate: '0-30:31-39=35 KB/s'. Repeatable.",
        ),
    ] = None,
    cohort_text: Annotated[
        str | None,
        typer.Option("--cohort", metavar="LIST", help="The hospitals that contribute: 0-19,25. Default: all."),
    ] = None,
    parameter_count: Annotated[int, typer.Option("--parameters", help="Values in one update.")] = 150_000,
    bits: Annotated[int, typer.Option(help="Bits per value: 8, 4 or 2.")] = 8,
    coordinate_fraction: Annotated[float, typer.Option(help="Share of the values that each round carries.")] = 1.0,
    collusion_threshold: Annotated[
        int | None,
        typer.Option("--threshold", help="Hospitals that may collude. Default: a tenth, from 1 to 8."),
    ] = None,
    dropout_count: Annotated[
        int | None,
        typer.Option(
            "--dropouts",
            min=0,
            help="Hospitals that fail in each round. Default: one in eight, or none with --downtime.",
        ),
    ] = None,
    downtime_text: Annotated[
        str, typer.Option("--downtime", metavar="SHARE", help="Share of the time that a site is down: 0.05 or 5%.")
    ] = "0",
    outage_s: Annotated[float, typer.Option("--outage", help="Seconds that one outage of --downtime lasts.")] = 10.0,
    has_standard_devices: Annotated[
        bool, typer.Option("--standard-devices", help="Key comes from ETSI 014 devices with a pool per direction.")
    ] = False,
    cadence_s: Annotated[float, typer.Option("--cadence", help="Seconds between rounds to plan for.")] = 180.0,
    lifetime_s: Annotated[float, typer.Option("--lifetime", help="Seconds until key expires.")] = 900.0,
    round_count: Annotated[int, typer.Option("--rounds", help="Rounds of the job.")] = 600,
    epsilon: Annotated[float, typer.Option(help="Patient-level privacy budget of the job.")] = 8.0,
    scenario_path: Annotated[
        Path | None,
        typer.Option("--scenario", metavar="FILE.toml", help="Plan the network and all jobs of a scenario file."),
    ] = None,
    operator_directory: Annotated[
        Path | None,
        typer.Option("--operator", metavar="DIR", help="Ask this operator's federation whether --job-file fits now."),
    ] = None,
    job_path: Annotated[
        Path | None, typer.Option("--job-file", metavar="JOB.toml", help="The job to check with --operator.")
    ] = None,
    is_json: Annotated[bool, typer.Option("--json", help="Print JSON.")] = False,
) -> None:
    """Calculate the key budget of a federation for each masking scheme, without a cluster.

    Prints the key per round, the fastest cadence, the slowest link that sustains --cadence, the limiting links,
    and the upgrades that would gain most. With --scenario, --site-rate, --trunk or --cohort, it prints each job's
    rounds, the device or trunk that limits them, and the best upgrades.
    """
    if operator_directory is not None or job_path is not None:
        return _check_running_federation(context, operator_directory, job_path)
    if scenario_path is not None:
        return _plan_scenario(context, scenario_path, is_json)

    from padsum.cli.plan_options import parse_capacity, parse_hospitals, parse_rate_option
    from padsum.cli.plan_report import build_report
    from padsum.cli.plan_text import print_report
    from padsum.cli.plan_workload import build_workload_report
    from padsum.config.link_table import MAX_PLANNED_HOSPITALS, create_uniform_rates, read_link_rates
    from padsum.config.toml import convert_table
    from padsum.errors import ConfigError, check_range
    from padsum.keys.job_sizes import create_workload_job
    from padsum.learning.job import JobSpec
    from padsum.masking.policy import MIN_HONEST_PARTICIPANTS, create_policy
    from padsum.scheduling.budget import Conditions
    from padsum.scheduling.settings import RoundSettings
    from padsum.scheduling.simulation import Outages
    from padsum.scheduling.workload import Workload

    min_hospital_count = MIN_HONEST_PARTICIPANTS + 1
    if hospital_count is not None:
        check_range("--hospitals", hospital_count, min_hospital_count, MAX_PLANNED_HOSPITALS)
    check_range("--cadence", cadence_s, 0.01, 1e7)
    check_range("--lifetime", lifetime_s, RoundSettings().stock_lifetime_s + 1, 1e9)
    check_range("--outage", outage_s, 0.01, 1e9)
    try:
        share_text = downtime_text.strip()
        downtime_fraction = float(share_text.removesuffix("%")) / (100 if share_text.endswith("%") else 1)
    except ValueError:
        raise ConfigError(f"--downtime={downtime_text!r} is not a share such as 0.05 or 5%") from None
    check_range("--downtime", downtime_fraction, 0, 1)
    rate = None if rate_text is None else parse_rate_option("--rate", rate_text)
    if table_path is None:
        rate = DEFAULT_RATE_BYTES_PER_S if rate is None else rate
        links = create_uniform_rates(hospital_count or DEFAULT_HOSPITAL_COUNT, rate, hub_count)
    elif hub_count is not None:
        raise ConfigError("--hubs cannot be combined with --links; list the links that exist, and add --rate 0")
    else:
        links = read_link_rates(table_path, hospital_count, rate)
    hospital_count = len(links.names)
    if hospital_count < min_hospital_count:
        raise ConfigError(
            f"{table_path} names {hospital_count} hospitals, but a round needs {min_hospital_count}; "
            "add the others, or give the total with --hospitals and the rate of their links with --rate"
        )
    policy = create_policy(hospital_count, collusion_threshold)
    max_dropout_count = hospital_count - policy.min_participants - math.ceil(downtime_fraction * hospital_count - 1e-9)
    if max_dropout_count < 0:
        raise ConfigError(
            f"--downtime={downtime_text} of {hospital_count} hospitals leaves fewer than "
            f"min_participants={policy.min_participants}"
        )
    if dropout_count is None:
        dropout_count = 0 if downtime_fraction else min(hospital_count // 8, max_dropout_count)
    elif dropout_count > max_dropout_count:
        raise ConfigError(
            f"--dropouts={dropout_count} of {hospital_count} hospitals leaves fewer than "
            f"min_participants={policy.min_participants}"
        )
    job_table = {
        "rounds": round_count,
        "parameter_count": parameter_count,
        "bits": bits,
        "coordinate_fraction": coordinate_fraction,
        "privacy": {"epsilon": epsilon},
    }
    job = convert_table(job_table, JobSpec, "the options")
    outages = Outages(downtime_fraction, outage_s) if downtime_fraction else None
    conditions = Conditions(dropout_count, outages=outages, has_split_pools=has_standard_devices)
    if cohort_text is not None or site_rate_text is not None or trunk_texts:
        capacity = parse_capacity(site_rate_text, trunk_texts or (), links.names)
        cohort_ids = (
            range(hospital_count) if cohort_text is None else parse_hospitals("--cohort", cohort_text, links.names)
        )
        job = convert_table(job_table | {"name": "job", "hospital_ids": list(cohort_ids)}, JobSpec, "the options")
        jobs = [create_workload_job(job, policy, cadence_s, 1.0, lifetime_s, has_standard_devices)]
        workload = Workload(links.rates, capacity, policy, conditions, jobs)
        return print_report(build_workload_report(workload, [job], math.inf), is_json)
    report = build_report(links, policy, job, conditions, cadence_s, lifetime_s, has_hubs=hub_count is not None)
    return print_report(report, is_json)


def _refuse_other_options(context: typer.Context, option: str, *allowed_options: str) -> None:
    for parameter in context.command.params:
        source = context.get_parameter_source(parameter.name or "")
        if source is not None and source.name == "COMMANDLINE" and parameter.opts[0] not in (option, *allowed_options):
            raise typer.BadParameter(f"{parameter.opts[0]} cannot be combined with {option}")


def _check_running_federation(context: typer.Context, directory: Path | None, job_path: Path | None) -> None:
    from padsum.cli.job import start_job

    if directory is None or job_path is None:
        raise typer.BadParameter("--operator and --job-file need each other")
    _refuse_other_options(context, "--operator", "--job-file")
    start_job(directory, job_path, is_dry_run=True)


def _plan_scenario(context: typer.Context, path: Path, is_json: bool) -> None:
    from padsum.bench.jobs import list_jobs
    from padsum.bench.scenario import read_scenario
    from padsum.bench.workload import build_scenario_federation, build_vector_spec, build_workload
    from padsum.cli.plan_text import print_report
    from padsum.cli.plan_workload import build_workload_report
    from padsum.config.link_table import MAX_PLANNED_HOSPITALS
    from padsum.errors import ConfigError, check_range
    from padsum.learning.privacy.accounting import compute_lifetime_limit

    _refuse_other_options(context, "--scenario", "--json")
    scenario = read_scenario(path)
    check_range("federation.hospitals", scenario.federation.hospitals, 1, MAX_PLANNED_HOSPITALS)
    federation = build_scenario_federation(scenario)
    if federation.rounds.scheme != "striped":
        raise ConfigError(f'--scenario plans only rounds.scheme = "striped", not "{federation.rounds.scheme}"')
    if (job_count := sum(group.count for group in scenario.jobs)) > federation.rounds.max_active_jobs:
        raise ConfigError(
            f"--scenario plans all jobs at once, but {job_count} exceed "
            f"rounds.max_active_jobs={federation.rounds.max_active_jobs}"
        )
    specs = [build_vector_spec(scenario, job) for job in list_jobs(scenario)]
    report = build_workload_report(build_workload(scenario), specs, compute_lifetime_limit(federation.learning))
    print_report(report, is_json)
