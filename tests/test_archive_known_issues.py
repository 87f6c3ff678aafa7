"""The open bugs of archives and receipts."""

import pytest

from test_disclose_keeps_back import searched_and_purged

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a known issue: see docs/known-issues.md"
)


def test_a_package_has_no_purged_text_that_reads_as_keywords_of_a_shown_document(cluster):
    cluster.refuse(*searched_and_purged(cluster, "list price", "list price", is_deleted=True)[1])
