"""Tests of docs/known-issues.md. Such a test must fail, and only in its last check.

    @known_bug("what is wrong")
    def test_name(cluster):
        assert ...               # A failure of the set-up is an ordinary failure.
        with expect_known_bug():
            assert ...           # The promise that the bug breaks.
"""

from contextlib import contextmanager

import pytest


class KnownBugError(Exception):
    pass


def known_bug(reason):
    """Marks a test that fails the run unless it raises KnownBugError."""
    return pytest.mark.xfail(strict=True, raises=KnownBugError, reason=reason)


@contextmanager
def expect_known_bug():
    try:
        yield
    except AssertionError as error:
        raise KnownBugError(str(error)) from error
