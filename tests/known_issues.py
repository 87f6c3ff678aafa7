"""For tests of the bugs that the README lists. A fault in a test's staging doesn't pass for its bug."""

import pytest


class BrokenPromise(Exception):
    pass


KNOWN_ISSUE = pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="a known issue: see README.md")


def promise(holds, seen=""):
    if not holds:
        raise BrokenPromise(seen)
