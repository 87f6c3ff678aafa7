"""Requests that are refused although they could be served, or are told to try again in vain."""

import threading
from concurrent.futures import ThreadPoolExecutor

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


@known_issue
def test_a_checked_write_gets_past_a_document_that_keeps_changing(tmp_path):
    is_over = threading.Event()

    def tag(name):
        while not is_over.is_set():
            must(node, f"POST {MAIL}/write", {"patch": [{"id": "ABC-00000", "set": {"to": [name]}}]})

    with Node(tmp_path) as node, ThreadPoolExecutor(16) as pool:
        make_mail(node)
        key, write = key_with(node, UNMARKED), {"upsert": [{"id": f"ABC-{n:05}"} for n in range(100_000)]}
        pool.map(tag, "abcdefghijklmnop")
        try:
            for _ in range(5):
                must(node, f"POST {MAIL}/write", write, key)
        finally:
            is_over.set()


@known_issue
def test_a_search_that_an_empty_node_cannot_hold_is_not_told_to_try_again(tmp_path):
    with Node(tmp_path, "--memory-limit", "64MiB") as node:
        make_mail(node)
        assert node.ask(node.key, f"POST {MAIL}/search", {"filter": {"in": {"n": [0] * 420_000}}})[0] in (
            200,
            413,
        )
