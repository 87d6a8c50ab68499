"""The log's copy of a site's refusals. Only that site reads it, and only under its own signature."""

from typing import Annotated, Final

import msgspec

# The cluster version from which a site sends its copy.
RESTRICTIONS_CLUSTER_VERSION: Final = 2
# About 1,000 refused jobs.
MAX_RESTRICTION_BYTES: Final = 2**15


class SignedRestrictions(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """`hospital.restrictions` defines `content`."""

    content: Annotated[bytes, msgspec.Meta(max_length=MAX_RESTRICTION_BYTES)]
    signature: Annotated[bytes, msgspec.Meta(max_length=64)]
