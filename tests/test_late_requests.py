"""Requests that reach their node only after their client has taken them back through another."""

import os
import re
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from queue import SimpleQueue
from urllib.parse import urlsplit

import pytest

import tideline
from support import TIMEOUT_S, Cluster, Proxy, eventually
from tideline._io import BlockingIo

KNOWN_ISSUE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: see README.md")
NAMES = "held", "dropped", "written", "split", "purged"
REQUESTS = {
    "release": lambda client: client.collection("held").release_hold("trial"),
    "drop": lambda client: client.drop_collection("dropped"),
    "write": lambda client: client.collection("written").write([{"id": "a", "text": "late"}]),
    "split": lambda client: client.collection("split").split(2),
    "grant": lambda client: client.set_grant("contractors", role="write"),
}
#: A split destroys nothing, so it needs no date.
HARMFUL = [request for kind, request in REQUESTS.items() if kind != "split"]


class Detour(ThreadingHTTPServer):
    """An address at which changes are taken down and never answered. It tells the cluster's position."""

    def __init__(self, cluster):
        super().__init__(("127.0.0.1", 0), TakingDown)
        self.cluster, self.taken = cluster, SimpleQueue()
        self.url = f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, args=(0.02,), daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def bytes_of(self, request, client):
        with pytest.raises(tideline.OutcomeUnknown):
            request(client)
        return self.taken.get(timeout=TIMEOUT_S)

    def bytes_of_command(self, *words):
        self.cluster.refuse(*words, "--url", self.url)
        return self.taken.get(timeout=TIMEOUT_S)


class TakingDown(BaseHTTPRequestHandler):
    def do_GET(self):
        answer = self.server.cluster.http.get(self.server.cluster.urls[0] + self.path)
        self.send_response(answer.status_code)
        self.send_header("Tideline-Position", answer.headers["Tideline-Position"])
        self.end_headers()
        self.wfile.write(answer.content)

    def take_down(self):
        head = "".join(f"{name}: {value}\r\n" for name, value in self.headers.items())
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.taken.put(self.raw_requestline + head.encode() + b"\r\n" + body)

    do_POST = do_PUT = do_DELETE = take_down

    def log_message(self, *_):
        pass


def given_up(cluster, requests, *, is_dated):
    """What a client sends for each of the requests."""
    client, detour = cluster.client(cluster.urls[0], retry_for_s=0), Detour(cluster)
    for name in NAMES:
        client.create_collection(name, shards=1).write([{"id": "a"}])
    client.collection("held").place_hold("trial")
    client.set_grant("contractors", role="read")
    impatient = cluster.client(detour.url, retry_for_s=0)
    impatient._inner._transport._nodes.position = client._inner._transport._nodes.position
    with detour:
        sent = [detour.bytes_of(request, impatient) for request in requests]
    return sent if is_dated else [re.sub(rb"(?i)tideline-position: .*\n", b"", it) for it in sent]


def take_back(cluster):
    others = cluster.client(cluster.urls[1:])
    others.collection("held").write([{"id": "once there is a leader"}])
    others.collection("held").place_hold("trial")
    others.collection("split").cancel_split()
    others.revoke_grant("contractors")
    cluster.http.post(
        f"{cluster.urls[1]}/v1/collections/purged/purge", json={"ids": ["a"]}
    ).raise_for_status()
    for name in "dropped", "written":
        others.drop_collection(name)
    for name in NAMES:
        others.create_collection(name, shards=1).write([{"id": "a", "text": "acknowledged"}])


def connect(cluster):
    url = urlsplit(cluster.urls[0])
    plain = socket.create_connection((url.hostname, url.port), TIMEOUT_S)
    return cluster.trust.wrap_socket(plain, server_hostname=url.hostname)


def deliver(connection, request):
    connection.sendall(request)
    return connection


def assert_no_effect(cluster, connections):
    for connection in connections:
        with connection:
            assert connection.recv(12)[-3:] in (b"429", b"503")
    client = cluster.client(cluster.urls[0])
    assert client.collection("held").describe()["holds"] == ["trial"] and client.grants() == []
    assert {client.collection(name).document("a").text for name in NAMES} == {"acknowledged"}


def test_requests_that_waited_in_a_paused_node_undo_nothing(own_cluster):
    requests = given_up(own_cluster, HARMFUL, is_dated=False)
    purge = own_cluster.http.build_request("POST", own_cluster.urls[0], json={"ids": ["a"]})
    head = [b"POST /v1/collections/purged/purge HTTP/1.1", *map(b": ".join, purge.headers.raw)]
    requests.append(b"\r\n".join([*head, b"", purge.content]))
    connections = [connect(own_cluster) for _ in requests]
    os.kill(own_cluster.nodes[0]["pid"], signal.SIGSTOP)
    try:
        for connection, request in zip(connections, requests, strict=True):
            deliver(connection, request)
        take_back(own_cluster)
    finally:
        os.kill(own_cluster.nodes[0]["pid"], signal.SIGCONT)
    assert_no_effect(own_cluster, connections)


@pytest.mark.parametrize("is_dated", [True, False])
def test_requests_that_waited_in_the_network_undo_nothing(own_cluster, is_dated):
    requests = given_up(own_cluster, REQUESTS.values() if is_dated else HARMFUL, is_dated=is_dated)
    take_back(own_cluster)
    assert_no_effect(own_cluster, (deliver(connect(own_cluster), request) for request in requests))


def test_a_client_that_has_missed_the_changes_of_others_needs_no_retry(tmp_path):
    with Cluster(tmp_path / "cluster", nodes=2) as cluster:
        given_up(cluster, [], is_dated=True)
        clients = [cluster.client(cluster.urls[0], retry_for_s=0) for _ in REQUESTS]
        assert all(client.collections() for client in clients)
        take_back(cluster)
        for request, client in zip(REQUESTS.values(), clients, strict=True):
            request(client)
        assert clients[0].collection("held").describe()["holds"] == []
        assert clients[0].collection("written").document("a").text == "late"


def test_a_clients_first_request_undoes_nothing(own_cluster):
    given_up(own_cluster, [], is_dated=True)
    detour = Detour(own_cluster)
    client = own_cluster.client(detour.url, retry_for_s=0)
    # It has no position, as after an answer that lost its headers. A new client would ask for one.
    client._inner._transport._nodes.has_answered = True
    with detour:
        requests = [detour.bytes_of(request, client) for request in REQUESTS.values()]
        requests.append(detour.bytes_of_command("hold", "--release", "held", "trial"))
    take_back(own_cluster)
    assert_no_effect(own_cluster, (deliver(connect(own_cluster), request) for request in requests))


def test_a_clients_first_request_succeeds_although_the_answers_lose_their_headers(own_cluster, monkeypatch):
    given_up(own_cluster, [], is_dated=True)
    take_back(own_cluster)
    exchange = BlockingIo.request

    async def without_headers(*request):
        status, _, body = await exchange(*request)
        return status, {}, body

    monkeypatch.setattr(BlockingIo, "request", without_headers)
    for request in REQUESTS.values():
        request(own_cluster.client(own_cluster.urls[1], retry_for_s=0))
    assert own_cluster.client().collection("held").describe()["holds"] == []
    assert own_cluster.client().collection("written").document("a").text == "late"


def test_a_write_whose_answer_is_lost_is_not_applied_again_to_a_namesake(own_cluster):
    others = own_cluster.client()
    cases = others.create_collection("cases", shards=1)

    def replace_and_hang_up(*_):
        others.drop_collection("cases")
        others.create_collection("cases", shards=1).write([{"id": "a", "text": "new"}])

    with Proxy(own_cluster, replace_and_hang_up) as proxy:
        client = own_cluster.client([proxy.url, own_cluster.urls[1]])
        client._inner._transport._nodes.current = 0
        with pytest.raises(tideline.OutcomeUnknown, match="dropped"):
            client.collection("cases").write([{"id": "a", "text": "old"}])
    assert cases.document("a").text == "new"


def test_a_command_whose_answer_is_lost_is_not_applied_again_to_a_namesake(own_cluster):
    others = own_cluster.client()

    def create():
        others.create_collection("cases", attributes={"hot": "boolean"}).write([{"id": "a", "text": "x"}])

    def replace_and_hang_up(path, _, answer):
        if not path.endswith(("/write", "/patch")):
            return answer
        others.drop_collection("cases")
        return create()

    create()
    with Proxy(own_cluster, replace_and_hang_up) as proxy:
        urls = f"{proxy.url},{own_cluster.urls[1]}"
        assert "dropped" in own_cluster.refuse(
            "patch", "cases", "--match", "x", "--set", "hot=true", "--url", urls
        )
    assert others.collection("cases").document("a").attributes == {}


def test_requests_that_waited_inside_a_running_node_undo_nothing(own_cluster):
    given_up(own_cluster, [], is_dated=True)
    late = [{"id": "a", "text": "late"}]
    requests = [
        ("purged/purge", {"ids": ["a"]}),
        ("purged/load", {"documents": late, "bring_back": ["purged"], "replace": True}),
        ("purged/write", {"upsert": late}),
        ("written/write", {"upsert": late}),
        ("purged/write", {"upsert": [{"id": "never purged"}]}),
    ]
    waiting = []
    for path, body in requests:
        headers = {"Expect": "100-continue"}
        request = own_cluster.http.build_request("POST", own_cluster.urls[0], json=body, headers=headers)
        head = [f"POST /v1/collections/{path} HTTP/1.1".encode(), *map(b": ".join, request.headers.raw)]
        connection = deliver(connect(own_cluster), b"\r\n".join([*head, b"", b""]))
        assert b" 100 " in connection.recv(100)
        waiting.append((connection, request.content))
    take_back(own_cluster)
    with deliver(*waiting.pop()) as harmless:
        assert harmless.recv(12)[-3:] == b"200"
    assert_no_effect(own_cluster, (deliver(*it) for it in waiting))


def test_a_late_cancellation_spares_a_split_that_was_asked_for_again(tmp_path):
    with Cluster(tmp_path / "cluster", nodes=4) as cluster:
        client, detour = cluster.client(cluster.urls[:3]), Detour(cluster)
        cases = client.create_collection("cases", shards=4)
        # The split lasts while a node is down.
        cluster.stop(3)
        cases.split(8)
        impatient = cluster.client(detour.url, retry_for_s=0)
        impatient._inner._transport._nodes.position = client._inner._transport._nodes.position
        with detour:
            request = detour.bytes_of(lambda it: it.collection("cases").cancel_split(), impatient)
        cases.split(8)
        with deliver(connect(cluster), request) as connection:
            connection.recv(12)
        now = cases.describe()
        assert now["splitting"] or now["shards"] == 8


def test_a_first_write_fails_over_although_its_name_was_once_dropped(own_cluster):
    others = own_cluster.client(own_cluster.urls[1])
    others.create_collection("cases")
    others.drop_collection("cases")
    cases = others.create_collection("cases", attributes={"hot": "boolean"})
    with Proxy(own_cluster, lambda path, _, it: None if path.endswith(("/write", "/patch")) else it) as proxy:
        urls = f"{proxy.url},{own_cluster.urls[1]}"
        client = own_cluster.client(urls)
        client._inner._transport._nodes.current = 0
        client.collection("cases").write([{"id": "a", "text": "x"}])
        own_cluster.run("patch", "cases", "--match", "x", "--set", "hot=true", "--url", urls)
    assert cases.document("a").attributes == {"hot": True}


def test_a_later_purge_of_another_document_lets_no_late_write_in(own_cluster):
    put_a_follower_first(own_cluster)
    others, url = (
        own_cluster.client(own_cluster.urls[1:]),
        f"{own_cluster.urls[1]}/v1/collections/written/purge",
    )
    [request], connection = given_up(own_cluster, [REQUESTS["write"]], is_dated=True), connect(own_cluster)
    os.kill(own_cluster.nodes[0]["pid"], signal.SIGSTOP)
    try:
        deliver(connection, request[:-1])
        others.collection("written").write([{"id": "once there is a leader"}])
        own_cluster.http.post(url, json={"ids": ["a"]}).raise_for_status()
        others.collection("written").write([{"id": "a", "text": "redacted"}])
    finally:
        os.kill(own_cluster.nodes[0]["pid"], signal.SIGCONT)
    own_cluster.http.get(f"{own_cluster.urls[0]}/v1/collections")
    own_cluster.http.post(url, json={"ids": ["other"]}).raise_for_status()
    with deliver(connection, request[-1:]):
        connection.recv(12)
    assert others.collection("written").document("a").text == "redacted"


@pytest.mark.parametrize("restarts", [True, False])
def test_a_first_write_outlasts_a_lost_answer_although_its_name_was_just_dropped(
    own_cluster, monkeypatch, restarts
):
    exchange, others = BlockingIo.request, own_cluster.client()

    async def lose_an_answer(io, method, url, *rest):
        answer = await exchange(io, method, url, *rest)
        if not url.endswith("/write"):
            return answer
        monkeypatch.setattr(BlockingIo, "request", exchange)
        if restarts:
            own_cluster.stop(1)
            own_cluster.start(1)
            own_cluster.wait_until_ready()
        raise tideline.NoAnswer("staged")

    client = own_cluster.client(own_cluster.urls[1])
    others.create_collection("cases")
    others.drop_collection("cases")
    cases = others.create_collection("cases")
    monkeypatch.setattr(BlockingIo, "request", lose_an_answer)
    assert client.collection("cases").write([{"id": "a"}]) == cases.describe()["snapshot"]
    assert BlockingIo.request is exchange


def put_a_follower_first(cluster):
    """A paused leader would take too long to catch up."""
    if cluster.http.get(f"{cluster.urls[0]}/v1/cluster").json()["leader"] == "n1":
        cluster.nodes.reverse()
        cluster.urls.reverse()


@contextmanager
def stall(cluster):
    os.kill(cluster.nodes[0]["pid"], signal.SIGSTOP)
    try:
        time.sleep(2)
        yield
    finally:
        os.kill(cluster.nodes[0]["pid"], signal.SIGCONT)


def post(cluster, node, path, body):
    return cluster.http.post(f"{cluster.urls[node]}/v1/collections/{path}", json=body).raise_for_status()


def head_and_body(cluster, path, body, position=None):
    """The node answers the head with 100 once it has read that."""
    headers = {"Expect": "100-continue"} | ({"Tideline-Position": str(position)} if position else {})
    request = cluster.http.build_request("POST", cluster.urls[0], json=body, headers=headers)
    head = [f"POST /v1/collections/{path} HTTP/1.1".encode(), *map(b": ".join, request.headers.raw)]
    return b"\r\n".join([*head, b"", b""]), request.content


def held_up(cluster, path, body, position=None):
    """Lets a request wait in the first node. Returns a function that ends it and gives its status."""
    head, rest = head_and_body(cluster, path, body, position)
    connection = deliver(connect(cluster), head)
    assert b" 100 " in connection.recv(100)

    def go_on():
        with deliver(connection, rest):
            return int(connection.recv(12)[-3:])

    return go_on


@pytest.mark.parametrize("is_dated", [True, False])
def test_a_write_that_waits_for_its_body_undoes_no_purge(cluster, empty, is_dated):
    position, late = empty.write([{"id": "a"}]), {"upsert": [{"id": "a", "text": "late"}]}
    go_on = held_up(cluster, f"{empty.name}/write", late, position if is_dated else None)
    post(cluster, 1, f"{empty.name}/purge", {"ids": ["a"]})
    empty.write([{"id": "a", "text": "redacted"}])
    assert (go_on(), empty.document("a").text) == (429, "redacted")


def test_a_late_patch_by_filter_undoes_no_purge(own_cluster):
    cases = own_cluster.client().create_collection("cases", shards=1, attributes={"note": "keyword"})
    cases.write([{"id": "a"}, {"id": "b"}])
    patches = [{"filter": {"eq": {"_id": id}}, "set": {"note": "secret"}} for id in "ab"]
    waiting = [held_up(own_cluster, "cases/patch", patch) for patch in patches]
    post(own_cluster, 1, "cases/purge", {"ids": ["a"]})
    cases.write([{"id": "a", "text": "redacted"}])
    assert [go_on() for go_on in waiting] == [429, 200]
    assert [cases.document(id).attributes for id in "ab"] == [{}, {"note": "secret"}]


@pytest.mark.parametrize("is_copy", [False, True])
def test_a_late_write_brings_no_purged_text_back_to_the_disks(own_cluster, is_copy):
    def has_text(path):
        with suppress(FileNotFoundError):
            return path.is_file() and b"the secret terms" in path.read_bytes()

    own_cluster.client().create_collection("cases", shards=1)
    write = {"upsert": [{"id": "a", "text": "the secret terms"}], "idempotency_key": "1"}
    go_on = held_up(own_cluster, "cases/write", write if is_copy else write | {"idempotency_key": "2"})
    post(own_cluster, 1, "cases/write", write)
    assert any(map(has_text, own_cluster.folder.rglob("parts/*")))
    post(own_cluster, 1, "cases/purge", {"ids": ["a"]})
    eventually("the erasure", lambda: not own_cluster.client().collection("cases").describe()["erasing"])
    assert go_on() == (200 if is_copy else 429)
    assert not any(map(has_text, own_cluster.folder.rglob("parts/*")))


class Curl:
    """Sends no `Tideline-Position` unless it is given one."""

    def __init__(self, cluster, path):
        self.http, self.url = cluster.http, f"{cluster.urls[0]}/v1/{path}"

    def send(self, method, path="", body=None, position=None):
        headers = {} if position is None else {"Tideline-Position": str(position)}
        return self.http.request(method, self.url + path, json=body, headers=headers, auth=None)

    def works(self, *request):
        return self.send(*request).status_code == 200

    def needs_date(self, method, path="", body=None):
        """It is refused, and works once it is sent as the refusal says."""
        refusal = self.send(method, path, body)
        assert refusal.status_code == 429 and "Tideline-Late" in refusal.headers
        advice = re.search(r"`Tideline-Position: (.*?)`", refusal.json()["error"]["message"])
        return self.works(method, path, body, advice[1])


def upsert(id, **attributes):
    return {"upsert": [{"id": id, "attributes": attributes}]}


def test_curl_needs_no_date_in_the_first_life_of_a_name(cluster):
    curl = Curl(cluster, "collections/first-life")
    for _ in range(2):
        assert curl.works("PUT", "", {"shards": 1, "attributes": {"privileged": "boolean"}})
        assert curl.works("POST", "/write", upsert("a", privileged=True))
        assert curl.works("POST", "/write", {"patch": [{"id": "a", "unset": ["privileged"]}]})
        assert curl.works("POST", "/write", {"delete": ["a"]})
        assert curl.works("DELETE", "/split")
    for label in "trial", "appeal":
        assert curl.works("PUT", f"/holds/{label}") and curl.works("DELETE", f"/holds/{label}")
    assert curl.works("PUT", "/shards", {"shards": 2}) and curl.works("DELETE")


def test_curl_needs_a_date_only_to_destroy_something_under_a_reused_name(cluster):
    curl, schema = (
        Curl(cluster, "collections/reused"),
        {"attributes": {"privileged": "boolean", "hot": "boolean"}},
    )
    assert curl.works("PUT") and curl.works("DELETE") and curl.works("PUT", "", schema)
    first = upsert("a", privileged=True) | {"idempotency_key": "1"}
    assert curl.send("POST", "/write", first).json() == curl.send("POST", "/write", first).json()
    assert curl.works("POST", "/load", {"documents": [{"id": "a"}, {"id": "b"}]})
    for is_hot in True, False:
        assert curl.works("POST", "/write", {"patch": [{"id": "a", "set": {"hot": is_hot}}]})
    assert curl.works("POST", "/write", {"delete": ["absent"]})
    assert curl.needs_date("POST", "/write", {"patch": [{"id": "a", "set": {"privileged": False}}]})
    snapshot = curl.send("GET").json()["snapshot"]
    assert curl.works("POST", "/write", upsert("a") | {"if_unchanged_since": snapshot})
    assert curl.needs_date("POST", "/write", upsert("a"))
    assert curl.needs_date("POST", "/write", {"delete": ["a"]})
    assert curl.needs_date("POST", "/purge", {"ids": ["a"]})
    assert curl.works("PUT", "/holds/trial") and curl.needs_date("DELETE", "/holds/trial")
    assert curl.needs_date("DELETE")


@pytest.mark.parametrize("take_back", ["load", "keyed-load", "purge"])
def test_a_write_on_a_fresh_read_is_not_late_for_a_request_that_changed_nothing(cluster, take_back):
    curl, marked = Curl(cluster, f"collections/fresh-{take_back}"), upsert("a", matter="m1", privileged=True)
    schema = {"attributes": {"matter": "keyword", "privileged": "boolean"}, "cluster_by": "matter"}
    assert curl.works("PUT", "", schema) and curl.works("POST", "/write", marked)
    load = {"documents": marked["upsert"], "replace": True}
    for key in "1", "2":
        path, body = {
            "load": ("/load", load),
            "keyed-load": ("/load", load | {"idempotency_key": key}),
            "purge": ("/purge", {"scope": "m1"}),
        }[take_back]
        before = curl.send("GET")
        answer = curl.send("POST", path, body, before.headers["Tideline-Position"]).json()
    write = upsert("b" if take_back == "purge" else "a", matter="m1", privileged=False)
    assert not curl.works("POST", "/write", write | {"if_unchanged_since": before.json()["snapshot"]})
    assert curl.send("GET").json()["snapshot"] == answer["snapshot"]
    assert curl.works("POST", "/write", write | {"if_unchanged_since": answer["snapshot"]})


@pytest.mark.parametrize("request_", ["purge-of-a-reused-id", "purge-in-a-namesake", "resent-load"])
def test_a_request_without_effect_makes_no_write_late(cluster, request_):
    curl, marked = Curl(cluster, f"collections/{request_}"), upsert("a", matter="m1", privileged=True)
    schema = {"attributes": {"matter": "keyword", "privileged": "boolean"}, "cluster_by": "matter"}
    assert request_ != "purge-in-a-namesake" or (curl.works("PUT") and curl.works("DELETE"))
    assert curl.works("PUT", "", schema)
    if request_ == "purge-of-a-reused-id":
        assert curl.works("POST", "/write", marked) and curl.works("POST", "/purge", {"ids": ["a"]})

    def position():
        return curl.send("GET").headers["Tideline-Position"]

    load = {"documents": marked["upsert"], "replace": True, "idempotency_key": "1"}
    if request_ == "resent-load":
        assert curl.works("POST", "/load", load, position())
        date = position()
        assert curl.works("POST", "/load", load, date)
    else:
        assert curl.works("POST", "/write", marked, position())
        date = position()
        assert "Tideline-Late" in curl.send("POST", "/purge", {"scope": "m1"}).headers
    assert curl.works("POST", "/write", upsert("a", matter="m1", privileged=False), date)


@KNOWN_ISSUE
def test_a_write_on_the_snapshot_of_a_load_whose_copies_overlap_is_not_late(cluster):
    curl, path = Curl(cluster, "collections/overlap"), "/v1/collections/overlap/load"
    curl.send("PUT", "", {"shards": 1, "attributes": {"privileged": "boolean"}}).raise_for_status()
    with ThreadPoolExecutor(len(cluster.urls)) as pool:
        for id in map(str, range(100)):
            load = {"documents": upsert(id, privileged=True)["upsert"]}
            curl.send("POST", "/load", load).raise_for_status()
            load |= {"replace": True, "idempotency_key": id}
            copies = [pool.submit(cluster.http.post, url + path, json=load) for url in cluster.urls]
            [since] = {it.result().raise_for_status().json()["snapshot"] for it in copies}
            assert curl.works("POST", "/write", upsert(id, privileged=False) | {"if_unchanged_since": since})


def test_a_load_that_is_refused_as_late_affirms_nothing(cluster):
    curl = Curl(cluster, "collections/late-load")
    assert curl.works("PUT", "", {"attributes": {"privileged": "boolean"}})
    kept, lifted = (upsert(id, privileged=id == "kept")["upsert"][0] for id in ("kept", "lifted"))
    assert curl.works("POST", "/load", {"documents": [kept, lifted]})
    early = curl.send("GET").headers["Tideline-Position"]
    assert curl.works("POST", "/write", upsert("lifted", privileged=True), early)
    date = curl.send("GET").headers["Tideline-Position"]
    refusal = curl.send("POST", "/load", {"documents": [kept, lifted], "replace": True}, early)
    assert "Tideline-Late" in refusal.headers
    assert curl.works("POST", "/write", upsert("kept", privileged=False), date)


@KNOWN_ISSUE
def test_a_late_conditional_write_lifts_no_mark_after_the_restore_of_its_snapshot(cluster, tmp_path):
    curl, marked = Curl(cluster, "collections/restored-mark"), upsert("a", privileged=True)["upsert"]
    curl.send("PUT", "", {"attributes": {"privileged": "boolean"}}).raise_for_status()
    since = curl.send("POST", "/load", {"documents": marked}).json()["snapshot"]
    cluster.run("backup", "restored-mark", "--archive", tmp_path / "archive")
    curl.send("POST", "/load", {"documents": marked, "replace": True}).raise_for_status()
    curl.send("DELETE").raise_for_status()
    cluster.run("restore", "restored-mark", "--archive", tmp_path / "archive")
    assert not curl.works("POST", "/write", upsert("a", privileged=False) | {"if_unchanged_since": since})


def test_curl_needs_a_date_only_to_undo_a_purge(cluster, empty):
    curl = Curl(cluster, f"collections/{empty.name}")
    empty.write([{"id": "a"}, {"id": "b"}])
    for _ in range(2):
        assert curl.works("POST", "/purge", {"ids": ["a", "never written"]})
        assert curl.works("POST", "/write", {"delete": ["a"]})
    assert curl.works("POST", "/write", upsert("b")) and curl.works("POST", "/write", upsert("never written"))
    assert curl.needs_date("POST", "/write", upsert("a"))
    assert curl.needs_date("POST", "/purge", {"ids": ["a"]})


def test_curl_needs_a_date_only_to_lift_a_hold_or_a_grant_that_has_been_renewed(cluster, empty):
    hold, grant = Curl(cluster, f"collections/{empty.name}/holds/trial"), Curl(cluster, "grants/renewed")
    assert hold.works("PUT") and hold.works("DELETE") and hold.works("DELETE")
    assert hold.works("PUT") and hold.needs_date("DELETE")
    for role in "read", "write", "write", "read":
        assert grant.works("PUT", "", {"role": role, "collections": [empty.name]})
    assert grant.needs_date("PUT", "", {"role": "read"})
    assert grant.works("DELETE") and grant.needs_date("PUT", "", {"role": "read"}) and grant.works("DELETE")


def test_a_gateway_that_drops_headers_keeps_no_client_from_a_change_that_needs_a_date(own_cluster):
    cases = own_cluster.client().create_collection("cases")
    for label in ["trial", "appeal"] * 2:
        cases.place_hold(label)
    with Proxy(own_cluster, lambda _, __, answer: answer) as proxy:
        own_cluster.client(proxy.url, retry_for_s=0).collection("cases").release_hold("trial")
        own_cluster.run("hold", "--release", "cases", "appeal", "--url", proxy.url)
    assert cases.describe()["holds"] == []


MARKS = {
    "privileged": ({"set": {"privileged": True}}, {"set": {"privileged": False}}),
    "a tag": ({"add": {"labels": ["Work Product"]}}, {"set": {"labels": ["hot"]}}),
    "a filter's attribute": ({"set": {"sealed": True}}, {"unset": ["sealed"]}),
    "a filter's keyword": ({"remove": {"labels": ["for expert"]}}, {"add": {"labels": ["for expert"]}}),
}


@pytest.fixture
def tagged(cluster, empty):
    empty.add_attributes({"labels": "keywords", "sealed": "boolean", "status": "keyword"})
    shown = {"and": [{"not": {"eq": {"sealed": True}}}, {"eq": {"labels": "for expert"}}]}
    assert cluster.new_key(empty.name, role="read", collections=[empty.name], filter=shown)
    return empty


@pytest.mark.parametrize("kind", MARKS)
def test_a_dated_request_undoes_no_later_protection(cluster, tagged, kind):
    (mark, lift), curl = MARKS[kind], Curl(cluster, f"collections/{tagged.name}")
    position = tagged.write([{"id": "a", "attributes": {"labels": ["for expert"]}}])
    # The second mark changes nothing. It takes back a request that may have lifted the first.
    for _ in range(2):
        marked_at = curl.send("POST", "/write", {"patch": [{"id": "a"} | mark]}).json()["snapshot"]
        requests = [
            ("/write", {"patch": [{"id": "a"} | lift]}),
            ("/patch", {"filter": {"eq": {"_id": "a"}}} | lift),
            ("/write", upsert("a", labels=["for expert"])),
        ]
        assert [curl.send("POST", *request, position).status_code for request in requests] == [429] * 3
        assert tagged.describe()["snapshot"] == marked_at
        position = marked_at
    assert curl.works("POST", *requests[0], position)


def test_a_dated_patch_undoes_no_mark_of_a_later_upsert_however_old_it_is(cluster, tagged):
    curl, clear = (
        Curl(cluster, f"collections/{tagged.name}"),
        {"patch": [{"id": "a", "unset": ["privileged"]}]},
    )
    position = tagged.write([{"id": "a"}])
    tagged.write([{"id": "a", "privileged": True}])
    assert [curl.send("POST", "/write", clear, it).status_code for it in (0, position)] == [429, 429]
    tagged.write(patch=clear["patch"])
    assert tagged.document("a").attributes == {}


def test_reviewers_who_have_not_seen_each_others_tags_are_never_refused(cluster, tagged):
    curl, position = Curl(cluster, f"collections/{tagged.name}"), tagged.write([{"id": "a"}])
    tagged.write(patch=[{"id": "a", "set": {"privileged": True}, "add": {"labels": ["priv", "for expert"]}}])

    def review(name):
        edits = [{"add": {"labels": [name]}}, {"set": {"status": name}}, {"remove": {"labels": [name]}}]
        return all(curl.works("POST", "/write", {"patch": [{"id": "a"} | it]}, position) for it in edits * 5)

    with ThreadPoolExecutor(12) as pool:
        assert all(pool.map(review, "abcdefghijkl"))
    assert tagged.document("a").attributes["labels"] == ["priv", "for expert"]


def test_dated_requests_that_waited_in_the_network_undo_no_purge(own_cluster):
    unaware = own_cluster.client(own_cluster.urls[0], retry_for_s=0)
    cases = unaware.create_collection("cases", shards=1, attributes={"note": "keyword"})
    position, secret = cases.write([{"id": "a"}]), [{"id": "a", "text": "secret"}]
    requests = [
        ("purge", {"ids": ["a"]}),
        ("write", {"upsert": secret}),
        ("load", {"documents": secret, "replace": True, "bring_back": ["purged"]}),
        ("patch", {"filter": {"eq": {"_id": "a"}}, "set": {"note": "secret"}}),
        ("write", {"upsert": [{"id": "never purged"}]}),
    ]
    for _ in range(2):
        own_cluster.run("purge", "cases", "a", "--yes", "--no-wait")
    own_cluster.client().collection("cases").write([{"id": "a", "text": "redacted"}])
    for stated in 0, position:
        url, headers = f"{own_cluster.urls[0]}/v1/collections/cases/", {"Tideline-Position": str(stated)}
        replies = [own_cluster.http.post(url + route, json=body, headers=headers) for route, body in requests]
        outcomes = [(it.status_code, "Tideline-Late" in it.headers) for it in replies]
        assert outcomes == [(429, True)] * 4 + [(200, False)]
    document = own_cluster.client().collection("cases").document("a")
    assert (document.text, document.attributes) == ("redacted", {})
    cases.write([{"id": "a", "text": "still wanted"}])
    assert cases.document("a").text == "still wanted"


def test_an_old_position_tells_a_reviewer_of_no_purge(cluster, empty):
    empty.add_attributes({"labels": "keywords"})
    key = cluster.new_key(
        empty.name, role="review", may_patch=["labels"], filter={"eq": {"privileged": False}}
    )
    empty.write([{"id": "purged", "attributes": {"privileged": True}}])
    post(cluster, 0, f"{empty.name}/purge", {"ids": ["purged"]})
    reply = cluster.http.post(
        f"{cluster.urls[0]}/v1/collections/{empty.name}/write",
        json={"patch": [{"id": "purged", "add": {"labels": ["hot"]}}]},
        headers={"Authorization": f"Bearer {key}", "Tideline-Position": "0"},
    )
    assert reply.status_code == 404


def test_a_first_write_outlasts_a_restart_behind_a_gateway_that_drops_headers(own_cluster):
    others = own_cluster.client()
    others.create_collection("cases")
    others.drop_collection("cases")
    others.create_collection("cases")

    def restart_and_hang_up(*_):
        own_cluster.stop(1)
        own_cluster.start(1)
        own_cluster.wait_until_ready()

    number = None
    with Proxy(own_cluster, restart_and_hang_up) as proxy, suppress(tideline.OutcomeUnknown):
        client = own_cluster.client([proxy.url, own_cluster.urls[1]])
        client._inner._transport._nodes.current = 0
        number = client.collection("cases").write([{"id": "a"}])
    assert number is not None


def test_an_old_position_tells_a_confined_writer_of_no_purge(cluster, empty):
    key = cluster.new_key(empty.name, role="write", filter={"eq": {"privileged": False}})
    empty.write({"id": id, "attributes": {"privileged": True}} for id in ("deleted", "purged"))
    post(cluster, 0, f"{empty.name}/write", {"delete": ["deleted"]})
    post(cluster, 0, f"{empty.name}/purge", {"ids": ["purged"]})
    url = f"{cluster.urls[0]}/v1/collections/{empty.name}/write"
    headers = {"Authorization": f"Bearer {key}", "Tideline-Position": "0"}

    def outcome(write):
        reply = cluster.http.post(url, json=write, headers=headers, auth=None)
        return reply.status_code, re.sub(
            "deleted|purged", "", reply.json().get("error", {}).get("message", "")
        )

    for _ in "dated", "undated":
        assert outcome({"delete": ["deleted"]}) == outcome({"delete": ["purged"]})
        upserts = [{"id": id, "attributes": {"privileged": False}} for id in ("deleted", "purged")]
        outcomes = [outcome({"upsert": [upsert]}) for upsert in upserts]
        assert outcomes[0] == outcomes[1] and outcomes[0][0] == 403
        headers.pop("Tideline-Position", None)


def status_of_a_patch_behind_a_million_changes(own_cluster, purged):
    cases = own_cluster.client().create_collection("cases", shards=1, attributes={"note": "keyword"})
    cases.write([{"id": "a"}, {"id": "b"}])
    others = own_cluster.client().create_collection("others", replicas=1)
    go_on = held_up(own_cluster, "cases/patch", {"filter": {"eq": {"_id": "a"}}, "set": {"note": "hot"}})
    post(own_cluster, 1, "cases/purge", {"ids": [purged]})
    cases.write([{"id": purged}])
    for _ in range(11):
        others.write(delete=[str(number) for number in range(100_000)])
    eventually("the erasure", lambda: not cases.describe()["erasing"])
    return go_on()


def test_a_slow_patch_outlasts_a_million_changes_and_a_purge_of_other_documents(own_cluster):
    assert status_of_a_patch_behind_a_million_changes(own_cluster, purged="b") == 200


def test_a_late_patch_undoes_no_purge_behind_a_million_changes(own_cluster):
    assert status_of_a_patch_behind_a_million_changes(own_cluster, purged="a") == 429


def test_a_dated_write_undoes_no_purge_behind_a_million_changes(own_cluster):
    cases = own_cluster.client().create_collection("cases", shards=1)
    others = own_cluster.client().create_collection("others", replicas=1)
    headers = {"Tideline-Position": str(cases.write([{"id": "a"}]))}
    post(own_cluster, 1, "cases/purge", {"ids": ["a"]})
    for _ in range(11):
        others.write(delete=[str(number) for number in range(100_000)])
    url = f"{own_cluster.urls[0]}/v1/collections/cases/write"
    assert own_cluster.http.post(url, json={"upsert": [{"id": "a"}]}, headers=headers).status_code == 429


def test_a_position_in_the_query_that_is_ahead_of_the_log_undoes_no_purge(cluster, empty):
    empty.write([{"id": "a"}])
    cluster.run("purge", empty.name, "a", "--yes")
    url = f"{cluster.urls[0]}/v1/collections/{empty.name}/write?position={2**53}"
    answer = cluster.http.post(url, json={"upsert": [{"id": "a"}]}, auth=None)
    assert answer.json()["error"]["code"] == "conflict"
    assert not empty.search().hits
