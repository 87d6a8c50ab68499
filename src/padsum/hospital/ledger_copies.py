"""The copies of a site's privacy ledger, which outlive its data directory."""

from padsum.config.nodes import HospitalConfig
from padsum.learning.privacy.ledger import LEDGER_NAME, PrivacyLedger

BUNDLE_COPY_NAME = "privacy-ledger-copy.json"


def open_ledger(config: HospitalConfig) -> PrivacyLedger:
    """Return the site's ledger. This writes nothing."""
    hospital_ids = {config.hospital_id, *config.learning.former_hospital_ids}
    return PrivacyLedger(config.data_directory / LEDGER_NAME, config.bundle_directory / BUNDLE_COPY_NAME, hospital_ids)
