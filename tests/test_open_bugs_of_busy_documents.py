"""A known issue: writes should get past reviewers who keep tagging their documents."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from test_small_requests import MAIL, key_with, make_mail, must
from test_strangers_and_audit import Node

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a known issue: see docs/known-issues.md"
)
UNMARKED = {"not": {"eq": {"to": "counsel"}}}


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
