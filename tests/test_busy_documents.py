"""Writes get past reviewers who keep tagging their documents."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

from test_sign_on import send
from test_small_requests import MAIL, key_with, make_mail, must
from test_strangers_and_audit import Node

UNMARKED = {"not": {"eq": {"to": "counsel"}}}


def test_a_replacing_load_gets_past_taggers_on_all_nodes_and_keeps_their_tags(cluster):
    mail = cluster.client().create_collection("busy", attributes={"tags": "keywords"})
    mail.write([{"id": "a", "text": "draft"}])
    is_over = threading.Event()

    def post(route, body, node=0):
        response = send(cluster, cluster.key, f"POST /v1/collections/busy/{route}", body, node)
        assert response.status_code == 200, response.text
        return response.json()

    def tag(tagger):
        for n in itertools.count():
            patch = {"id": "a", "add": {"tags": [f"{tagger}-{n}"]}, "remove": {"tags": [f"{tagger}-{n - 1}"]}}
            post("write", {"patch": [patch]}, tagger % len(cluster.urls))
            if is_over.is_set():
                return f"{tagger}-{n}"

    with ThreadPoolExecutor(12) as pool:
        last_tags = pool.map(tag, range(12))
        try:
            for n in range(50):
                load = {"documents": [{"id": "a", "text": f"version {n} " * 400_000}], "replace": True}
                assert post("load", load)["replaced"] == ["a"]
        finally:
            is_over.set()
    assert set(last_tags) == set(mail.document("a").attributes["tags"])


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
