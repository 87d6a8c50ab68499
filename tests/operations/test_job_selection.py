from types import SimpleNamespace

import pytest

from padsum.errors import ConfigError
from padsum.operations.job_selection import select_job


def create_jobs(*unfinished_numbers):
    return [
        SimpleNamespace(number=number, job_id=f"a{number}", name=name, is_unfinished=number in unfinished_numbers)
        for number, name in enumerate(["3", "study", "study", "pilot"], 1)
    ]


@pytest.mark.parametrize(("reference", "expected_number"), [("3", 3), (2, 2), ("a1", 1), ("pilot", 4)])
def test_number_and_id_take_precedence_over_a_name(reference, expected_number):
    assert select_job(create_jobs(1, 2), reference).number == expected_number


@pytest.mark.parametrize(("unfinished_numbers", "expected_number"), [((), 4), ((2,), 2)])
def test_default_is_the_only_unfinished_job_or_else_the_latest(unfinished_numbers, expected_number):
    assert select_job(create_jobs(*unfinished_numbers), None).number == expected_number


@pytest.mark.parametrize(
    ("reference", "message"),
    [
        (None, r"2 jobs are unfinished.*--job:\n +1  a1  '3'\n +4  a4  'pilot'$"),
        ("study", r"matches several.*\n +2  a2  'study'\n +3  a3"),
        ("5", "is no number, ID or name"),
        ("", "is no number, ID or name"),
    ],
)
def test_ambiguous_or_unknown_reference_is_refused(reference, message):
    with pytest.raises(ConfigError, match=message):
        select_job(create_jobs(1, 4), reference)
