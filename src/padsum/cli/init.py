"""`padsum init` and `padsum install-etcd`."""

from pathlib import Path
from typing import Annotated

import typer


def provision_bundles(
    federation_path: Annotated[
        Path, typer.Argument(metavar="FEDERATION.toml", help="The federation file; see docs/configuration.md.")
    ],
    output_directory: Annotated[Path, typer.Option("--output", "-o", metavar="DIR", help="A new or empty directory.")],
    has_passphrase: Annotated[bool, typer.Option("--passphrase", help="Encrypt the authority's keys.")] = False,
) -> None:
    """Turn a federation file into one bundle per node: configuration, certificates and a systemd unit.

    The file `hospital_count = 12` alone describes a federation on this machine.
    """
    from padsum.config.address import is_loopback
    from padsum.config.federation import parse_federation, require_address
    from padsum.config.key_devices import check_stated_key_ages
    from padsum.config.nodes import AUTHORITY_DIRECTORY_NAME, load_operator_config
    from padsum.config.toml import read_table
    from padsum.operations.authority_keys import read_new_passphrase
    from padsum.operations.enrolment import read_request
    from padsum.operations.joining import get_authority_fingerprint
    from padsum.operations.provision import get_request_paths, provision_federation

    federation = parse_federation(table := read_table(federation_path), federation_path, federation_path.parent)
    check_stated_key_ages(table, federation_path)
    passphrase = read_new_passphrase() if has_passphrase else None
    federation = provision_federation(federation, output_directory, passphrase=passphrase)
    policy = federation.get_policy()
    print(
        f"Wrote {output_directory}: hospitals {len(federation.hospitals)}, "
        f"coordinators {len(federation.coordinators)}, aggregators {len(federation.aggregators)}, "
        f"key servers {len(federation.key_servers)}, "
        f"operators {len(federation.operators) + len(federation.read_only_operators)}."
    )
    print(f"Policy: collusion_threshold {policy.collusion_threshold}, min_participants {policy.min_participants}.")
    for name, request_path in get_request_paths(federation).items():
        if request_path is not None:
            print(f"{name} is enrolled with fingerprint {read_request(request_path).fingerprint}.")
    print(f"The authority's fingerprint is {get_authority_fingerprint(load_operator_config(output_directory))}.")
    if is_loopback(require_address(federation.coordinators[0].address)):
        print(f"Start it on this machine with: padsum up {output_directory}")
    else:
        print("Send each bundle to its site, for `padsum join` or, without a request, `padsum install-service`.")
        print(f"Keep {output_directory / AUTHORITY_DIRECTORY_NAME} away from the coordinators: it can add hospitals.")


def locate_etcd() -> None:
    """Find etcd, or install it from conda-forge or Debian without root access, and print its path."""
    from padsum.replication.etcd.installation import provide_etcd

    print(f"etcd: {provide_etcd(print, is_upgrade=True)}")
