"""How releases work together (docs/upgrading.md): advisory values, and the cluster version for every other addition."""

import msgspec

# The highest cluster version that this release can read. It may write that version's fields only once the committed
# roster has it. Until then they are UNSET, so that they are not encoded. CONTRIBUTING.md names the one exception.
CLUSTER_VERSION = 2
# It adds upload IDs, the nonces of key requests, the encryption of their replies, and the grants of buffered pads
# (docs/memory-snapshots.md).
SNAPSHOT_CLUSTER_VERSION = 2

AdvisoryValues = dict[str, str | int | float | bool]


class Extensible(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A later release may add values to `advisory` at any time. Readers keep those, and refuse any other new field.

    No value there may affect consent, privacy, membership, log state or model arithmetic.
    """

    advisory: AdvisoryValues | msgspec.UnsetType = msgspec.UNSET


def describe_outdated_release(readable_version: int, committed_version: int) -> str | None:
    if readable_version >= committed_version:
        return None
    return f"cluster_version={committed_version} needs a later padsum than one that can read {readable_version}"
