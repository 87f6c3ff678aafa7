"""A small request must not take a node past its memory limit, nor hold up others, whatever it stands for."""

import http.client
import json
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

import pytest

from providers import StandIn
from support import TIMEOUT_S, Cluster, eventually
from test_strangers_and_audit import Node

LIMIT_MIB = 256
MAIL = "/v1/collections/mail"
RANGES = {"or": [{"range": {"n": {"gte": 10 * n, "lte": 10 * n + 5}}} for n in range(1200)]}
IDS = {"in": {"_id": [f"ABC-{n:05}" for n in range(4500)]}}
FAMILIES = {"or": [{"related": {"by": "family", "to": {"match": f"w{n}"}}} for n in range(256)]}
WIDE = {f"field_{n:03}_".ljust(60, "x"): "keyword" for n in range(256)}


@pytest.fixture
def node(tmp_path):
    with Node(tmp_path, "--memory-limit", f"{LIMIT_MIB}MiB") as node:
        yield node


def must(node, request, body=None, key=None):
    status, answer = node.ask(key or node.root, request, body)
    assert status == 200, answer
    return json.loads(answer)


def when_there_is_room(node, route, body):
    def ask():
        status, answer = node.ask(node.root, f"POST {MAIL}/{route}", body)
        assert status in (200, 429, 507), answer
        return status == 200 and json.loads(answer)

    return eventually(f"room for a {route}", ask)


def key_with(node, key_filter):
    return must(node, "PUT /v1/keys/bob", {"role": "write", "filter": key_filter})["secret"]


def make_mail(node):
    must(
        node,
        f"PUT {MAIL}",
        {"shards": 2, "attributes": {"n": "integer", "family": "keyword", "to": "keywords"}},
    )
    documents = [{"id": f"ABC-{n:05}", "text": f"price w{n}", "attributes": {"n": n}} for n in range(200)]
    must(node, f"POST {MAIL}/write", {"upsert": documents})


def assert_within_limit(node):
    assert node.peak_mib() - node.file_pages_mib() < LIMIT_MIB


def leave_unread(node, stack, request, body=None):
    """Returns the status of an answer whose body stays with the node."""
    client = stack.enter_context(
        closing(http.client.HTTPConnection("127.0.0.1", node.port, timeout=TIMEOUT_S))
    )
    client.request(*request.split(), body and json.dumps(body), {"authorization": f"Bearer {node.key}"})
    return client.getresponse().status


@pytest.mark.parametrize(
    ("key_filter", "search", "count"), [(RANGES, {"text": "price"}, 300), (IDS, {"filter": FAMILIES}, 5)]
)
def test_a_batch_reserves_each_copy_of_its_keys_filter(node, key_filter, search, count):
    make_mail(node)
    key = key_with(node, key_filter)
    status, answer = node.ask(key, f"POST {MAIL}/searches", {"searches": [search] * count})
    assert_within_limit(node)
    assert status == 413 and b"this key's filter" in answer
    assert (
        len(must(node, f"POST {MAIL}/searches", {"searches": [{"text": "price"}] * 15}, key)["answers"]) == 15
    )
    assert_within_limit(node)


@pytest.mark.parametrize(
    ("route", "body"), [("search", {}), ("terms", {"terms": ["price"]}), ("patch", {"set": {"n": 1}})]
)
def test_other_requests_reserve_each_copy_of_their_keys_filter(node, route, body):
    make_mail(node)
    key, body = key_with(node, IDS), body | {"filter": {"or": FAMILIES["or"][:100]}}
    with ThreadPoolExecutor(24) as pool:
        statuses = set(pool.map(lambda _: node.ask(key, f"POST {MAIL}/{route}", body)[0], range(24)))
    assert_within_limit(node)
    assert statuses <= {200, 429}


def test_unread_lists_of_collections_are_counted(node):
    for matter in range(400):
        must(node, f"PUT /v1/collections/matter-{matter}", {"shards": 1, "attributes": WIDE})
    with ExitStack() as stack:
        assert {leave_unread(node, stack, "GET /v1/collections") for _ in range(60)} == {200, 429}
        assert_within_limit(node)
        assert node.ask(node.root, "GET /metrics")[0] == 200
    eventually("room for answers", lambda: node.ask(node.key, "GET /v1/collections")[0] == 200)


def test_unread_answers_of_loads_are_counted_and_no_load_is_refused_after_it_has_written(node):
    must(node, f"PUT {MAIL}", {"shards": 1, "attributes": WIDE})
    records = [{"id": f"ABC-{n}"} for n in range(400)]
    must(
        node,
        f"POST {MAIL}/write",
        {"upsert": [it | {"attributes": dict.fromkeys(WIDE, "x")} for it in records]},
    )
    with ExitStack() as stack:
        loads = ({"documents": [*records, {"id": f"new-{n}"}], "columns": list(WIDE)} for n in range(40))
        statuses = [leave_unread(node, stack, f"POST {MAIL}/load", load) for load in loads]
        assert set(statuses) == {200, 429}
        assert_within_limit(node)
        must(node, f"POST {MAIL}/write", {"upsert": [{"id": "plain"}]})
    eventually("room for answers", lambda: node.ask(node.key, f"GET {MAIL}/documents/plain")[0] == 200)
    for n, status in enumerate(statuses):
        assert node.ask(node.key, f"GET {MAIL}/documents/new-{n}")[0] == (200 if status == 200 else 404)


def cpu_ticks(node):
    return sum(map(int, Path(f"/proc/{node.process.pid}/stat").read_text().split()[13:15]))


def test_a_long_filter_is_not_compared_with_each_keyword_of_a_long_list(node):
    """It measures the node's own time, which a busy machine doesn't stretch."""
    make_mail(node)
    circular = {"id": "circular", "attributes": {"to": [f"t{n:05}" for n in range(65_536)]}}
    must(node, f"POST {MAIL}/write", {"upsert": [circular]})
    ticks = {}
    for count in (10, 6000):
        settings = {"role": "read", "filter": {"not": {"in": {"to": [f"p{n:05}" for n in range(count)]}}}}
        key, before = must(node, f"PUT /v1/keys/k{count}", settings)["secret"], cpu_ticks(node)
        for _ in range(10):
            must(node, f"GET {MAIL}/documents/circular", key=key)
        ticks[count] = cpu_ticks(node) - before
    assert ticks[6000] < 4 * ticks[10] + 20


def test_a_batch_takes_no_more_places_than_its_idle_node_has(tmp_path, monkeypatch):
    monkeypatch.setenv("TIDELINE_SMALL_THRESHOLDS", "true")
    with Cluster(tmp_path, 1) as cluster:
        cluster.client().create_collection("mail").write([{"id": "a", "text": "price"}])
        answer = cluster.http.post(
            f"{cluster.urls[0]}{MAIL}/searches", json={"searches": [{"text": "price"}] * 40}
        )
        assert answer.status_code == 200 and len(answer.json()["answers"]) == 40, answer.text


def test_a_documents_earlier_versions_are_not_all_read_into_memory(tmp_path):
    with StandIn() as provider:
        flags = [
            "--memory-limit",
            f"{LIMIT_MIB}MiB",
            "--oidc-issuer",
            provider.url,
            "--oidc-audiences",
            "tideline",
        ]
        with Node(tmp_path, *flags) as node:
            must(
                node,
                f"PUT {MAIL}",
                {"cluster_by": "matter", "attributes": {"matter": "keyword", "to": "keywords"}},
            )
            for matter in ("m1", "m2"):
                must(node, f"PUT /v1/grants/{matter}", {"role": "read", "scopes": [matter]})

            def circular(version):
                return {
                    "id": "circular",
                    "attributes": {"matter": "m1", "to": [f"{version}-{n}" for n in range(30_000)]},
                }

            for version in range(250):
                when_there_is_room(node, "write", {"upsert": [circular(version)]})
            when_there_is_room(node, "write", {"patch": [{"id": "circular", "set": {"to": ["counsel"]}}]})
            fetched = must(node, f"GET {MAIL}/documents/circular", key=provider.token("m1", "m2"))
            assert fetched["attributes"]["to"] == ["counsel"]
            loaded = must(node, f"POST {MAIL}/load", {"documents": [circular(7)], "replace": True})
            assert loaded["overruled"] == [{"id": "circular", "fields": ["attributes.to"]}]
            assert_within_limit(node)


def test_a_load_does_not_tell_whether_a_hidden_version_was_patched(node):
    make_mail(node)
    key = key_with(node, {"not": {"eq": {"family": "privileged"}}})
    must(
        node,
        f"POST {MAIL}/write",
        {"upsert": [{"id": id, "attributes": {"family": "privileged"}} for id in "ab"]},
    )
    must(node, f"POST {MAIL}/write", {"patch": [{"id": "a", "add": {"to": ["counsel"]}}]})
    must(node, f"POST {MAIL}/write", {"upsert": [{"id": id, "text": "redacted"} for id in "ab"]})
    load = {
        "documents": [{"id": id, "attributes": {"n": 1}} for id in "ab"],
        "replace": True,
        "dry_run": True,
    }
    assert [it["id"] for it in must(node, f"POST {MAIL}/load", load, key)["different"]] == ["a", "b"]


def test_a_load_reserves_the_fields_that_its_answer_names(node):
    must(node, f"PUT {MAIL}", {"shards": 1, "attributes": WIDE})
    records = [{"id": f"ABC-{n}"} for n in range(8000)]
    for first in range(0, len(records), 200):
        some = [it | {"attributes": dict.fromkeys(WIDE, "x")} for it in records[first : first + 200]]
        when_there_is_room(node, "write", {"upsert": some})
    status, _ = node.ask(node.key, f"POST {MAIL}/load", {"documents": records, "columns": list(WIDE)})
    assert_within_limit(node)
    assert status in (413, 429)


def test_searches_of_old_snapshots_reserve_the_files_of_history_that_they_read(tmp_path):
    with Node(tmp_path, "--memory-limit", "128MiB") as node:
        must(node, f"PUT {MAIL}", {"shards": 4})
        ids, snapshots = [os.urandom(125).hex() for _ in range(40_000)], []
        for _ in range(14):
            for first in range(0, len(ids), 4000):
                when_there_is_room(
                    node, "write", {"upsert": [{"id": id} for id in ids[first : first + 4000]]}
                )
            snapshots.append(must(node, f"GET {MAIL}")["snapshot"])
        answers = [
            node.ask(node.key, f"POST {MAIL}/search", {"snapshot": it, "count": True}) for it in snapshots
        ]
        assert node.peak_mib() - node.file_pages_mib() < 128
        assert {status for status, _ in answers} <= {200, 429}
        assert {json.loads(answer)["count"] for status, answer in answers[:-1] if status == 200} == {len(ids)}


def test_a_nearly_full_node_reruns_an_old_receipt(tmp_path):
    with Cluster(tmp_path, nodes=1) as cluster:
        node, url = cluster.nodes[0], cluster.urls[0]
        command = node["command"]

        def restart(limit_mib):
            cluster.stop(0, signal.SIGTERM)
            node["command"] = [*command, "--memory-limit", f"{limit_mib}MiB"]
            cluster.start(0)
            cluster.wait_until_ready()

        def used_mib():
            status = Path(f"/proc/{node['pid']}/status").read_text()
            return int(status.split("RssAnon:")[1].split()[0]) / 1024

        def write(name, numbers):
            for first in range(0, len(numbers), 4000):
                documents = [{"id": f"{n:0250}"} for n in numbers[first : first + 4000]]
                cluster.http.post(
                    f"{url}/v1/collections/{name}/write", json={"upsert": documents}
                ).raise_for_status()

        restart(2048)
        for name, shards, count in [("mail", 1, 100_000), ("filler", 16, 240_000)]:
            cluster.http.put(f"{url}/v1/collections/{name}", json={"shards": shards}).raise_for_status()
            write(name, range(count))
        first = cluster.http.post(f"{url}{MAIL}/search", json={"count": True}).json()
        write("mail", range(100_000))
        limit_mib = 180

        def is_nearly_full():
            """What a node uses varies from run to run, so the limit is fitted to it."""
            nonlocal limit_mib
            restart(limit_mib)
            if 0.68 <= (used := used_mib()) / limit_mib <= 0.73:
                return True
            limit_mib = round(used / 0.71)

        def rerun():
            answer = cluster.http.post(f"{url}/v1/rerun", json={"receipt": first["receipt"]})
            assert answer.status_code in (200, 429), answer.text
            return answer.status_code == 200 and answer.json()

        assert any(is_nearly_full() for _ in range(20))
        assert eventually("room for the rerun, which a merge may hold", rerun)["hits"] == first["hits"]
        assert used_mib() < limit_mib
