"""A family that is written as a chain of parents is withheld as a whole."""

import pytest

from known_issues import KNOWN_ISSUE, promise
from test_exports_after_changes import handed_over
from test_family_layouts import WITHHOLD, loaded
from test_sign_on import mark


def is_withheld(cluster, marked):
    cases = loaded(cluster, "ParentID", {"X1": "", "X2": "X1", "X3": "X2", "X4": ""})
    mark(cases, marked)
    return list(handed_over(cluster, cases, WITHHOLD, "--families=parentid")) == ["X4"]


def test_a_mark_on_an_attached_archive_reaches_its_message_and_its_file(cluster):
    assert is_withheld(cluster, "X2")


@KNOWN_ISSUE
@pytest.mark.parametrize("marked", ["X1", "X3"], ids=["the message", "the innermost file"])
def test_a_mark_reaches_across_an_attached_archive(cluster, marked):
    promise(is_withheld(cluster, marked))
