"""An operator has no daemon, so each of its commands writes what a later roster changes in its bundle."""

import contextlib

from padsum.config.dashboard_tokens import update_operator_token
from padsum.config.nodes import OperatorConfig, check_bundle_owner
from padsum.config.trust import install_trust
from padsum.errors import PadsumError
from padsum.protocol.roster import SignedRoster


def update_operator_bundle(config: OperatorConfig, signed_roster: SignedRoster) -> None:
    """Install its certificates and dashboard token. A read-only bundle, or another user's, stays as it is."""
    with contextlib.suppress(PadsumError, OSError):
        check_bundle_owner(config.bundle_directory)
        update_operator_token(config, signed_roster.roster)
        install_trust(config, signed_roster)
