"""Release 0.4.0 has written its default key age into authority/federation.toml, where no person has stated it."""

import pytest

from padsum.config.key_devices import check_key_ages
from padsum.config.nodes import load_hospital_config
from padsum.errors import ConfigError
from tests.operations.test_key_ages import CONFIRMATION, replace_text, run_init
from tests.operations.test_succession import run_command
from tests.support.known_issues import KnownIssueError


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="`padsum init` confirms the key ages of every file")
def test_init_does_not_confirm_a_default_that_an_authority_has_stored(tmp_path):
    run_init(tmp_path / "old", max_key_age_s=600)
    replace_text(path := tmp_path / "old/authority/federation.toml", CONFIRMATION)
    try:
        run_command("init", path, "--output", tmp_path / "new")
        check_key_ages(load_hospital_config(tmp_path / "new/hospital-0"))
    except ConfigError as error:
        assert "max_key_age_s" in str(error)
    else:
        raise KnownIssueError("the hospital may start with the unconfirmed max_key_age_s=600")
