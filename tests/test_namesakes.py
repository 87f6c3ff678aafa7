"""A confined key's requests, while their collection is dropped and made again with other scopes."""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from support import eventually

CASES = "/v1/collections/cases"
IDS = [f"D{number}" for number in range(16)]


def make(cluster, cluster_by):
    """Under `matter` the documents are in the key's scope, and under `client` they are not."""
    client = cluster.client(cluster.urls[:2])
    eventually("the drop", lambda: cluster.http.delete(cluster.urls[0] + CASES).status_code in (200, 404))
    kinds = {"matter": "keyword", "client": "keyword"}
    cases = client.create_collection("cases", shards=1, attributes=kinds, cluster_by=cluster_by)
    cases.write([{"id": id, "text": cluster_by, "matter": "7", "client": "9"} for id in IDS])
    return cases


def race(cluster, before, after, send):
    """Returns the later collection, and the answers of a node that was paused while that was made."""
    make(cluster, before)
    has_ended, answers = threading.Event(), []

    def keep_sending(id):
        while not has_ended.is_set():
            answers.append(send(id))

    with ThreadPoolExecutor(len(IDS)) as pool:
        senders = [pool.submit(keep_sending, id) for id in IDS]
        try:
            time.sleep(0.4)
            os.kill(cluster.nodes[2]["pid"], signal.SIGSTOP)
            cases = make(cluster, after)
        finally:
            os.kill(cluster.nodes[2]["pid"], signal.SIGCONT)
            has_ended.set()
        for sender in senders:
            sender.result()
    return cases, answers


def as_scoped_key(cluster):
    key = cluster.http.put(cluster.urls[0] + "/v1/keys/ada", json={"role": "write", "scopes": ["7"]}).json()
    headers = {"Authorization": f"Bearer {key['secret']}"}
    return lambda method, route, body=None: cluster.http.request(
        method, cluster.urls[2] + CASES + route, json=body, headers=headers
    )


def test_a_write_in_flight_replaces_nothing_beyond_the_scopes_of_a_later_collection(own_cluster):
    ask = as_scoped_key(own_cluster)

    def write(id):
        return ask("POST", "/write", {"upsert": [{"id": id, "attributes": {"matter": "7", "client": "9"}}]})

    for _ in range(5):
        cases, _ = race(own_cluster, "matter", "client", write)
        assert {cases.document(id).text for id in IDS} == {"client"}


def test_a_fetch_in_flight_is_not_judged_by_the_scopes_of_a_later_collection(own_cluster):
    ask = as_scoped_key(own_cluster)
    for _ in range(5):
        _, answers = race(own_cluster, "client", "matter", lambda id: ask("GET", f"/documents/{id}"))
        assert all(answer.json().get("text") != "client" for answer in answers)
