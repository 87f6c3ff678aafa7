"""Known issues of what is read from a document's metadata."""

from pathlib import Path

import pytest

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a known issue: see docs/known-issues.md"
)


def test_mail_with_an_ambiguous_zone_is_in_a_range_of_dates(cluster):
    Path("a.eml").write_text("From: a@x.com\nTo: b@x.com\nDate: Fri, 7 Dec 2001 10:00:00 IST\n\nHold it.\n")
    cluster.run("import", "ambiguous-zone", "a.eml", "--create")
    december = {"range": {"sent": {"gte": "2001-12-01", "lte": "2001-12-31"}}}
    assert cluster.client().collection("ambiguous-zone").ranking(filter=december).count == 1
