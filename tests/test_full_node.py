"""Large searches and answers on a node that has no room for them, now or ever."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from support import eventually
from test_history_memory import is_done_merging
from test_small_requests import MAIL, leave_unread, make_mail, must, when_there_is_room
from test_strangers_and_audit import CASES, Node, wait_until_idle

LIMIT_MIB = 64
SEARCH = f"POST {MAIL}/search"


@pytest.fixture
def node(tmp_path):
    with Node(tmp_path, "--memory-limit", f"{LIMIT_MIB}MiB") as node:
        make_mail(node)
        yield node


def fill_with_documents(node):
    """The peak of the node's memory begins anew afterwards."""
    refusals = 0
    while refusals < 10:
        documents = [{"id": os.urandom(125).hex()} for _ in range(2000)]
        is_taken = node.ask(node.key, f"POST {CASES}/write", {"upsert": documents})[0] == 200
        refusals = 0 if is_taken else refusals + 1
        time.sleep(0 if is_taken else 0.2)
    process = Path(f"/proc/{node.process.pid}")
    wait_until_idle(process)
    (process / "clear_refs").write_text("5")


def test_the_shares_that_clients_are_assured_of_keep_a_full_node_within_its_limit(node):
    for kind, text in enumerate(["a " * 125_000, "\x01" * 250_000], start=1000):
        for number in range(64):
            document = {"id": f"{kind}-{number}", "text": text, "attributes": {"n": kind}}
            when_there_is_room(node, "write", {"upsert": [document]})
    fill_with_documents(node)
    with ExitStack() as clients:
        for route, length in [("search", 4_000_000), ("write", 1_900_000), *[("write", 500_000)] * 8]:
            with suppress(OSError):
                clients.enter_context(node.begin(f"POST {MAIL}/{route}", "long", length + 1, b" " * length))
        for kind in (1001, 1000):
            for k in (64, 32, 16, 8):
                search = {"filter": {"eq": {"n": kind}}, "k": k, "include": ["text"]}
                assert leave_unread(node, clients, SEARCH, search) in (200, 429)
        assert node.peak_mib() - node.file_pages_mib() < LIMIT_MIB
        assert len(must(node, SEARCH, {"text": "price", "k": 10, "include": ["text"]})["hits"]) == 10
        must(node, f"DELETE {CASES}")


def numbers(count):
    return {"filter": {"in": {"n": list(range(count))}}}


def ids(count):
    return {"filter": {"in": {"_id": [f"{number:030}" for number in range(count * 2 // 5)]}}}


def zeros(count):
    return {"filter": {"in": {"n": [0] * count}}}


@pytest.mark.parametrize("search", [zeros, numbers, ids])
def test_a_search_that_an_empty_node_cannot_hold_is_not_told_to_try_again(node, search):
    statuses = [node.ask(node.key, SEARCH, search(count))[0] for count in range(180_000, 500_000, 40_000)]
    assert statuses[0] == 200 and set(statuses) == {200, 413}


def test_large_searches_that_are_only_in_each_others_way_are_told_to_try_again(node):
    with ThreadPoolExecutor(4) as pool:
        statuses = pool.map(lambda search: node.ask(node.key, SEARCH, search)[0], [numbers(180_000)] * 24)
        assert set(statuses) <= {200, 429}


def test_a_batch_whose_searches_are_only_in_each_others_way_is_not_too_large(node):
    for first in range(0, 20_000, 2000):
        some = range(first, first + 2000)
        mail = [
            {"id": f"x{n}", "text": "price", "attributes": {"family": f"family-x-{n // 2}"}} for n in some
        ]
        when_there_is_room(node, "write", {"upsert": mail})
    search = {"filter": {"related": {"by": "family", "to": {"match": "price"}}}, "k": 1, "count": True}
    for size in [128, 160, 200] * 6:
        assert node.ask(node.key, f"POST {MAIL}/searches", {"searches": [search] * size})[0] in (200, 429)


def make_wide_collection(node):
    """Its columns together take more than the node's limit. Returns its path and its attributes."""
    wide, names = "/v1/collections/wide", [f"a{number}" for number in range(20)]
    must(node, f"PUT {wide}", {"shards": 2, "attributes": dict.fromkeys(names, "keyword")})
    for first in range(0, 30_000, 500):
        some = [
            {"id": str(first + n), "attributes": {it: os.urandom(60).hex() for it in names}}
            for n in range(500)
        ]
        eventually(
            "room", lambda some=some: node.ask(node.key, f"POST {wide}/write", {"upsert": some})[0] == 200
        )
    eventually("the merges to end", lambda: is_done_merging(node))
    return wide, names


def test_the_columns_of_sorts_keep_no_small_search_out(node):
    wide, names = make_wide_collection(node)
    for name in names[1:]:
        assert node.ask(node.key, f"POST {wide}/search", {"sort": {"by": name}, "k": 1})[0] in (200, 429)
    must(node, f"POST {wide}/search", {"filter": {"eq": {"a0": "x"}}})


def test_the_columns_that_searches_have_read_give_way_to_writes(node):
    wide, names = make_wide_collection(node)
    for name in names:
        must(node, f"POST {wide}/search", {"filter": {"eq": {name: "x"}}})
        # The node measures itself five times a second, and only then would it refuse the write.
        time.sleep(0.25)
        must(node, f"POST {CASES}/write", {"upsert": [{"id": name}]})
