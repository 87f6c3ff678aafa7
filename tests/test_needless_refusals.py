"""Requests that are refused although they could be served, or are told to try again in vain."""

import pytest

from test_small_requests import MAIL, key_with, make_mail, must
from test_strangers_and_audit import Node

known_issue = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a known issue: see docs/known-issues.md"
)
UNMARKED = {"not": {"eq": {"to": "counsel"}}}


@known_issue
def test_a_colleagues_mark_on_another_document_ends_no_paging_of_families(tmp_path):
    with Node(tmp_path) as node:
        make_mail(node)
        key = key_with(node, UNMARKED)
        search = {"filter": {"related": {"by": "family", "to": {"range": {"n": {"lt": 20}}}}}, "k": 10}
        first = must(node, f"POST {MAIL}/search", search, key)
        must(node, f"POST {MAIL}/write", {"patch": [{"id": "ABC-00199", "add": {"to": ["counsel"]}}]})
        after = {name: first["hits"][-1][name] for name in ("score_bits", "id")}
        search |= {"after": after, "snapshot": first["snapshot"], "skip_hidden": True}
        assert len(must(node, f"POST {MAIL}/search", search, key)["hits"]) == 10
