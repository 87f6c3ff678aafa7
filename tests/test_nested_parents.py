"""A family that is written as a chain of parents is withheld as a whole."""

import pytest

from known_issues import KNOWN_ISSUE, promise
from test_exports_after_changes import handed_over, refusal
from test_family_layouts import WITHHOLD, loaded
from test_sign_on import mark

FAMILY = {"X1": "", "X2": "X1", "X3": "X2", "X4": "X3", "X5": "X1", "X6": "X5"}
OTHERS = {"Y1": "", "Y2": "Y1", "Y3": "Y2", "Z1": ""}
BY_PARENTS = "--families=parentid"


@pytest.mark.parametrize("fate", ["marked", "deleted", "purged"])
@pytest.mark.parametrize("member", ["X1", "X2", "X4", "X6"])
def test_a_mark_reaches_across_attached_archives(cluster, member, fate):
    cases = loaded(cluster, "ParentID", FAMILY | OTHERS)
    mark(cases, member)
    if fate == "deleted":
        cases.write(delete=[member])
    elif fate == "purged":
        cases.purge([member])
    assert sorted(handed_over(cluster, cases, WITHHOLD, BY_PARENTS)) == sorted(OTHERS)


def test_a_mark_reaches_across_a_deleted_archive(cluster):
    cases = loaded(cluster, "ParentID", FAMILY | OTHERS)
    mark(cases, "X1")
    cases.write(delete=["X2"])
    assert sorted(handed_over(cluster, cases, WITHHOLD, BY_PARENTS)) == sorted(OTHERS)


def test_a_file_does_not_leave_without_a_word_on_its_purged_message(cluster):
    cases = loaded(cluster, "ParentID", FAMILY | OTHERS)
    cases.purge(["X1"])
    assert "--released 'X1'" in refusal(cluster, cases, BY_PARENTS, "--withhold=parentid=X1")


@KNOWN_ISSUE
def test_a_mark_reaches_across_a_purged_archive_that_is_released(cluster):
    cases = loaded(cluster, "ParentID", FAMILY | OTHERS)
    mark(cases, "X1")
    cases.purge(["X2"])
    promise("X3" not in handed_over(cluster, cases, WITHHOLD, BY_PARENTS, "--released=X2"))
