import os
import time

import pytest

from padsum.launcher.audit_retention import delete_old_audit_files


@pytest.mark.parametrize(("ages_days", "expected_indexes"), [([40, 35, 5, 40, 0], [2, 3, 4]), ([50, 40], [1])])
def test_old_files_are_deleted_without_a_hole_and_the_newest_stays(tmp_path, ages_days, expected_indexes):
    paths = [tmp_path / f"events-{index:08d}.jsonl" for index in range(len(ages_days))]
    for path, age_days in zip(paths, ages_days, strict=True):
        path.touch()
        os.utime(path, (0, time.time() - age_days * 86400))
    delete_old_audit_files(tmp_path, 30)
    assert sorted(tmp_path.iterdir()) == [paths[index] for index in expected_indexes]
