"""Turns a federation into an authority directory and one bundle directory per node."""

from contextlib import nullcontext, suppress
from pathlib import Path

import msgspec
from cryptography import x509
from msgspec.structs import replace

from padsum.compatibility import CLUSTER_VERSION
from padsum.config.federation import Federation, check_new_federation
from padsum.config.key_devices import add_sae_names, confirm_key_ages
from padsum.config.nodes import SIGNED_JOB_FILE_NAME
from padsum.errors import ConfigError
from padsum.learning.job import set_default_label_policy
from padsum.learning.model import create_model
from padsum.operations.addresses import resolve_federation, update_endpoints
from padsum.operations.authority import Authority, create_authority
from padsum.operations.bundles import build_hospital_member, build_node_config, create_node_keys, write_bundle
from padsum.operations.ports import PortAllocator
from padsum.operations.transaction import Transaction, complete_transaction, open_transaction
from padsum.protocol.operators import OperatorSigner
from padsum.protocol.roster import Member, Roster
from padsum.storage import create_directory, is_unused_directory
from padsum.transport.tls import parse_identity


def provision_federation(
    federation: Federation,
    output_directory: Path,
    port_allocator: PortAllocator | None = None,
    passphrase: str | None = None,
) -> Federation:
    """Write `authority` and each node's bundle, such as `hospital-0` or `operator-admin`, into `output_directory`.

    An error leaves no bundle behind. Free ports stay reserved while `port_allocator` is open.
    Return the federation with every address set.
    """
    output_directory = output_directory.resolve()
    complete_transaction(output_directory)
    _require_unused(output_directory)
    check_new_federation(federation)
    hospitals = (replace(spec, key_devices=confirm_key_ages(spec.key_devices)) for spec in federation.hospitals)
    federation = replace(federation, hospitals=tuple(hospitals))
    if federation.key.hub_count is not None and federation.key.shard_by is None:
        federation = replace(federation, key=replace(federation.key, shard_by="higher_id"))
    with PortAllocator() if port_allocator is None else nullcontext(port_allocator) as allocator:
        federation = resolve_federation(federation, allocator)
    is_new = not output_directory.exists()
    create_directory(output_directory, parent_mode=0o777)
    try:
        with open_transaction(output_directory) as transaction:
            _require_unused(output_directory)
            _write_bundles(transaction, create_authority(transaction, output_directory, federation, passphrase))
    except BaseException:
        if is_new:
            with suppress(OSError):
                output_directory.rmdir()
        raise
    return federation


def _require_unused(output_directory: Path) -> None:
    if not is_unused_directory(output_directory):
        raise ConfigError(f"output directory {output_directory} is not empty; its keys and data are never overwritten")


def get_request_paths(federation: Federation) -> dict[str, Path | None]:
    """Return each node's certificate request by node name, or None if the authority generates its keys."""
    return {
        **{f"hospital-{index}": spec.request for index, spec in enumerate(federation.hospitals)},
        **{f"coordinator-{index}": spec.request for index, spec in enumerate(federation.coordinators)},
        **{f"aggregator-{index}": spec.request for index, spec in enumerate(federation.aggregators)},
        **{f"key-server-{index}": spec.request for index, spec in enumerate(federation.key_servers)},
        **{f"operator-{name}": None for name in (*federation.operators, *federation.read_only_operators)},
    }


def _write_bundles(transaction: Transaction, authority: Authority) -> None:
    federation = authority.federation
    keys_by_name = {name: create_node_keys(path) for name, path in get_request_paths(federation).items()}
    hospitals: tuple[Member, ...] = ()
    for hospital_id, spec in enumerate(federation.hospitals):
        hospitals += (build_hospital_member(hospital_id, spec, keys_by_name[f"hospital-{hospital_id}"], hospitals),)
    coordinators = tuple(
        Member(index, f"coordinator-{index}", keys_by_name[f"coordinator-{index}"].public.signing_key)
        for index in range(len(federation.coordinators))
    )
    roster = Roster(federation.name, 1, hospitals, coordinators, len(hospitals), cluster_version=CLUSTER_VERSION)
    for hospital_id, spec in enumerate(federation.hospitals):
        roster = add_sae_names(roster, hospital_id, spec.key_devices)
    roster = update_endpoints(roster, federation, range(len(federation.aggregators)))
    signed_roster = authority.sign_roster(transaction, roster)
    for name, keys in keys_by_name.items():
        config = build_node_config(authority, signed_roster, parse_identity(name))
        is_read_only = config.role == "operator" and config.identity.name in federation.read_only_operators
        write_bundle(transaction, authority, config, keys, is_read_only=is_read_only)
        if federation.job is not None and name == f"operator-{federation.operators[0]}" and keys.tls_key is not None:
            certificate = x509.load_pem_x509_certificate(transaction.get_content(config.credentials.certificate_path))
            signed_job = create_model(
                set_default_label_policy(federation.job), signer=OperatorSigner(certificate, keys.tls_key)
            ).progress.signed_job
            for member in coordinators:
                transaction.write_file(
                    authority.directory.parent / member.name / SIGNED_JOB_FILE_NAME, msgspec.json.encode(signed_job)
                )
