"""`padsum doctor`."""

from pathlib import Path
from typing import Annotated

import typer

MAX_PARALLEL_BUNDLES = 16
SEVERITY_COLORS = {"ok": "green", "warning": "yellow", "failure": "red"}


def check_installation(
    directory: Annotated[
        Path, typer.Argument(metavar="BUNDLE", help="A node's bundle, or the whole output directory of `padsum init`.")
    ],
    offline: Annotated[bool, typer.Option("--offline", help="Omit the checks that need other nodes.")] = False,
    parameter_count: Annotated[
        int | None, typer.Option("--parameters", min=1, max=2**31, help="Judge the key links for this model size.")
    ] = None,
    interval_s: Annotated[
        int | None, typer.Option("--interval", min=0, max=86_400, help="And for rounds this many seconds apart.")
    ] = None,
    key_test_code: Annotated[
        str | None,
        typer.Option("--key-test", metavar="CODE", help="Fetch the test keys that doctor drew at another hospital."),
    ] = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print the findings as JSON.")] = False,
) -> None:
    """Check certificates, disk, data, reachability and key links before a start. Exits with 1 if a check fails."""
    import contextlib
    import logging
    from collections import Counter
    from concurrent.futures import ThreadPoolExecutor
    from functools import partial

    import msgspec

    from padsum.config.nodes import HospitalConfig, find_federation_directory, load_node_config, load_operator_config
    from padsum.errors import ConfigError
    from padsum.keys.delivery_check import decode_test
    from padsum.launcher.cluster import list_daemon_names
    from padsum.operations.doctor import check_bundle, is_removed_bundle

    # The findings already name each unreachable server.
    logging.getLogger("padsum").setLevel(logging.ERROR)
    directory = find_federation_directory(directory)
    bundle_directories = [directory / name for name in list_daemon_names(directory)] or [directory]
    if bundle_directories != [directory]:
        # Only an operator can ask the coordinators for their etcd versions.
        with contextlib.suppress(ConfigError):
            operator = load_operator_config(directory)
            bundle_directories = [path for path in bundle_directories if not is_removed_bundle(path, operator.roster)]
            bundle_directories.append(operator.bundle_directory)
    key_test = None if key_test_code is None else decode_test(key_test_code)
    if key_test is not None:
        if offline or bundle_directories != [directory]:
            raise ConfigError(f"--key-test needs the bundle of hospital {key_test.recipient_id}, and no --offline")
        load_node_config(directory, HospitalConfig)
    options = {"parameter_count": parameter_count, "round_interval_s": interval_s}
    workload: dict[str, float] = {key: value for key, value in options.items() if value is not None}
    with ThreadPoolExecutor(MAX_PARALLEL_BUNDLES) as executor:
        check = partial(check_bundle, is_offline=offline, workload=workload, key_test=key_test)
        results = executor.map(check, bundle_directories)
        findings = [finding for result in results for finding in result]
    counts = Counter(finding.severity for finding in findings)
    if as_json:
        typer.echo(msgspec.json.format(msgspec.json.encode(findings)))
    else:
        for finding in findings:
            if finding.severity != "ok" or len(bundle_directories) == 1:
                severity = typer.style(f"{finding.severity:<7}", fg=SEVERITY_COLORS[finding.severity])
                typer.echo(f"{severity}  {finding.node}  {finding.check}: {finding.detail}")
        typer.echo(f"Checks passed: {counts['ok']}, warnings: {counts['warning']}, failures: {counts['failure']}.")
    if counts["failure"]:
        raise typer.Exit(1)
