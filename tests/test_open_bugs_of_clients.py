"""Known issues of the console."""

import pytest
from playwright.sync_api import expect

from browsing import downloaded
from support import eventually
from test_console import visit  # noqa: F401
from test_console_acts_on_what_was_shown import families
from test_console_reruns_and_waits import begin_export, rerun
from test_sign_on import UNMARKED, mark

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a known issue: see docs/known-issues.md"
)


def test_the_rerun_of_a_reviewers_search_exports_no_withheld_family(visit, cluster):  # noqa: F811
    cases = families(cluster, 3)
    page = visit(cluster, cases, cluster.new_key(cases.name, role="read", filter=UNMARKED))
    page.goto(f"{cluster.urls[0]}/#search?collection={cases.name}&q=advice&withhold_families=privileged")
    expect(page.locator("#count")).to_contain_text("3 doc")
    receipt = downloaded(page, "#save-receipt", ".receipt.json")
    mark(cases, "M01.1")
    page, files = visit(cluster, cases), []
    page.on("download", lambda it: files.append(it.suggested_filename))
    rerun(page, receipt)
    begin_export(page)
    eventually("the export's end", lambda: "Nothing was exported" in page.text_content("body") or files)
    assert files == []
