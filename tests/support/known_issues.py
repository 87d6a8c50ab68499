"""Lets an expected failure match only the assertion that shows its bug."""

import contextlib


class KnownIssueError(Exception):
    """For the `raises` of `pytest.mark.xfail`. It is no AssertionError, so a failed setup still fails the test."""


@contextlib.contextmanager
def mark_known_issue():
    """Convert a failed assertion of this block to KnownIssueError."""
    try:
        yield
    except AssertionError as error:
        raise KnownIssueError(str(error)) from error
