"""Whatever was answered can be rerun, however large or slow it was."""

import json
from pathlib import Path

from support import Cluster, Proxy, eventually
from test_archives import Case


def test_a_receipt_that_is_larger_than_any_search_is_rerun(cluster, empty):
    # Each quote takes two bytes in the search, and four in the receipt.
    ids = [f"{number:06}" + '"' * 250 for number in range(70_000)]
    empty.write([{"id": ids[0]}])
    answer = empty.search(filter={"in": {"_id": ids}})
    assert len(json.dumps(answer.receipt)) > 64 << 20
    assert [hit.id for hit in cluster.client().rerun(answer.receipt).hits] == ids[:1]


def test_the_command_gives_a_rerun_as_long_as_a_report(cluster, cases):
    timeouts = {}

    def note(path, request, answer):
        timeouts[path.rsplit("/")[-1]] = request.get("timeout_ms")
        return answer

    Path("terms.txt").write_text("price\n")
    Path("receipt.json").write_text(json.dumps(cases.search(text="price").receipt))
    with Proxy(cluster, note) as proxy:
        cluster.run("terms", "cases", "terms.txt", "--url", proxy.url)
        cluster.run("rerun", "receipt.json", "--url", proxy.url)
    assert timeouts["rerun"] >= timeouts["terms"]


def test_the_command_goes_on_to_another_node_if_the_first_fails(cluster, cases):
    Path("receipt.json").write_text(json.dumps(cases.search(text="price").receipt))
    with Proxy(cluster, lambda *_: None) as broken:
        cluster.run("rerun", "receipt.json", "--url", f"{broken.url},{cluster.urls[0]}")


def test_a_small_node_reruns_the_largest_search_that_it_answers(tmp_path, monkeypatch):
    monkeypatch.setenv("TIDELINE_MEMORY_LIMIT", "384MiB")
    with Cluster(tmp_path / "small", nodes=1) as cluster:
        ids = [f"{number:06}" + '"' * 250 for number in range(70_000)]
        answer = Case(cluster, shards=1).send(
            "POST", "/search", {"filter": {"in": {"_id": ids}}, "timeout_ms": 60_000}
        )
        receipt = answer.raise_for_status().json()["receipt"]
        assert cluster.http.post(f"{cluster.urls[0]}/v1/rerun", json={"receipt": receipt}).status_code == 200


def test_a_small_node_answers_no_search_that_it_could_not_rerun(tmp_path, monkeypatch):
    def send(path, body):
        def once():
            answer = cluster.http.post(cluster.urls[0] + path, json=body)
            return answer.status_code != 429 and answer

        return eventually("room", once)

    monkeypatch.setenv("TIDELINE_MEMORY_LIMIT", "128MiB")
    with Cluster(tmp_path / "small", nodes=1) as cluster:
        path = f"/v1/collections/{Case(cluster, shards=1).name}/search"
        for count in range(30_000, 0, -4000):
            ids = [f"{number:06}" + '"' * 250 for number in range(count)]
            answer = send(path, {"filter": {"in": {"_id": ids}}, "timeout_ms": 60_000})
            if answer.status_code != 413:
                break
        assert (
            send("/v1/rerun", {"receipt": answer.json()["receipt"], "timeout_ms": 60_000}).status_code == 200
        )
