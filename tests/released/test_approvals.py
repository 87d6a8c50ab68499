"""The upgrade's `job update` only renews the signature, so a site's approval of the running job stays valid."""

import pytest

from padsum import api
from padsum.hospital.consent import compute_approval_code
from padsum.learning.model import sign_update
from tests.released.recording import RELEASED_COMMITS, extract_archive, get_archive_path


@pytest.mark.parametrize("commit", RELEASED_COMMITS[1:])
def test_new_signature_of_a_released_job_keeps_its_approval_code(tmp_path, commit):
    extract_archive(get_archive_path(commit).read_bytes(), tmp_path)
    progress = api.read_history(tmp_path / "backup")
    renewed_job = sign_update(progress, progress.job, None)
    assert compute_approval_code(renewed_job.content) == compute_approval_code(progress.signed_job.content)
