"""Data sets of releases up to 0.5.0, which counted a finding that is no label as negative without asking."""

from pathlib import Path
from typing import Final

from msgspec.structs import replace

from padsum.datasets.dataset import Dataset, encode_manifest, find_manifest_path, read_manifest
from padsum.datasets.ownership import inherit_owner
from padsum.datasets.policy import UnlistedSources
from padsum.storage import lock_directory, write_durably

UNCONFIRMED_NEGATIVES_MESSAGE: Final = (
    "is from an earlier release, which may have stored unread images or subtypes of a label as negatives; import it "
    "again, or run `padsum data upgrade DATASET --confirm-negatives` if its source has a column for each label"
)
# It stored unread images as missing, and listed the findings that it counted as negative.
_LISTING_RELEASE: Final = "0.5.0"


def has_unconfirmed_negatives(dataset: Dataset) -> bool:
    return dataset.selection.unlisted_sources is None


def has_unreported_negatives(dataset: Dataset) -> bool:
    """Return whether the import has neither asked about its negatives nor listed them."""
    return has_unconfirmed_negatives(dataset) and dataset.importer_version != _LISTING_RELEASE


def confirm_negatives(directory: Path) -> None:
    """The revision stays, so running jobs and privacy budgets see the same import."""
    with inherit_owner(directory), lock_directory(directory):
        manifest = read_manifest(directory)
        if manifest.selection.unlisted_sources is None:
            unlisted_sources = UnlistedSources(manifest.label_names, is_confirmed=True)
            selection = replace(manifest.selection, unlisted_sources=unlisted_sources)
            write_durably(find_manifest_path(directory), encode_manifest(replace(manifest, selection=selection)))
