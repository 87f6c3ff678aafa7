"""Every pair of changes, of which a gateway delays or repeats the first.

The outcome must be that of one order with each of them once at most, and keep what the second protects.
"""

import fcntl
import itertools
import multiprocessing
import os
import ssl
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import cache
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from unittest.mock import Mock

import anyio
import httpx
import pytest

import tideline
from support import TIMEOUT_S, Cluster, eventually
from tideline import _transport
from tideline._http2 import Http2Client

SETTINGS = {"attributes": {"matter": "keyword", "privileged": "boolean"}, "cluster_by": "matter", "shards": 1}


class Gateway(ThreadingHTTPServer):
    """Gives each change to `handle(send)`, which returns an answer, or None to hang up."""

    def __init__(self, cluster, handle, drops_headers=False):
        super().__init__(("127.0.0.1", 0), Relay)
        self.cluster, self.handle, self.drops_headers = cluster, handle, drops_headers
        self.url = f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()


class Relay(BaseHTTPRequestHandler):
    def relay(self):
        cluster, body = self.server.cluster, self.rfile.read(int(self.headers.get("Content-Length", 0)))

        def own(headers):
            kept = (it for it in headers.items() if it[0].lower().startswith("tideline-"))
            return {} if self.server.drops_headers else dict(kept)

        def send():
            url = cluster.urls[0] + self.path
            return cluster.http.request(self.command, url, content=body, headers=own(self.headers), auth=None)

        is_read = self.command in ("GET", "HEAD") or self.path.endswith(("/search", "/preview"))
        if answer := send() if is_read else self.server.handle(send):
            self.send_response(answer.status_code)
            for header in own(answer.headers).items():
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(answer.content)

    do_GET = do_HEAD = do_POST = do_PUT = do_DELETE = relay

    def log_message(self, *_):
        pass


def record(id, text="old", **attributes):
    return {"id": id, "text": text, "matter": "m2" if id == "b" else "m1"} | attributes


def remake(client, cases):
    client.drop_collection(cases.name)
    client.create_collection(cases.name, **SETTINGS).write([record("a", "of the namesake")])


def redact(_, cases):
    cases.write(patch=[{"id": "b", "set": {"privileged": True}}])
    cases.write([record("b", "slip sheet")])


def overlay(is_marked):
    return lambda _, cases: cases.upload([{"id": "a", "matter": "m1", "privileged": is_marked}], replace=True)


def grant(role):
    return lambda client, cases: client.set_grant(cases.name, role=role, collections=[cases.name])


#: Those that are one request.
FIRSTS = {
    "drop": lambda client, cases: client.drop_collection(cases.name),
    "create": lambda client, cases: client.create_collection(cases.name, **SETTINGS),
    "hold": lambda _, cases: cases.place_hold("trial"),
    "release": lambda _, cases: cases.release_hold("trial"),
    "purge a": lambda _, cases: cases.purge(["a"]),
    "purge m1": lambda _, cases: cases.purge(scope="m1"),
    "purge m3": lambda _, cases: cases.purge(scope="m3"),
    "rewrite": lambda _, cases: cases.write([record("a", "new"), record("b", "new")]),
    "insert": lambda _, cases: cases.upload([record("c"), record("d", matter="m3")]),
    "rewrite b": lambda _, cases: cases.write([record("b", "secret")]),
    "unmark": lambda _, cases: cases.patch({"eq": {"matter": "m1"}}, unset=["privileged"]),
    "wrong overlay": overlay(False),
    "grant": grant("write"),
    "revoke": lambda client, cases: client.revoke_grant(cases.name),
}
CHANGES = FIRSTS | {"remake": remake, "redact": redact, "right overlay": overlay(True)}
#: What no late request may undo, unless it leaves nothing to protect.
KEEPS = {
    "drop": lambda it: it["holds"] is None,
    "create": lambda it: it["holds"] is not None,
    "remake": lambda it: it["documents"] == {"a": ("of the namesake", None)},
    "hold": lambda it: it["holds"] == ["trial"] and {"a", "b"} <= it["documents"].keys(),
    "purge a": lambda it: "a" not in it["documents"],
    "purge m1": lambda it: not it["documents"].keys() & {"a", "c"},
    "purge m3": lambda it: "d" not in it["documents"],
    "redact": lambda it: it["documents"].get("b", ("slip sheet",))[0] == "slip sheet",
    "right overlay": lambda it: it["documents"].get("a", ("", True))[1],
    "grant": lambda it: it["role"] == "write",
    "revoke": lambda it: it["role"] is None,
}


class Matter:
    def __init__(self, cluster, is_held):
        self.cluster, self.client, self.name = cluster, cluster.client(), uuid.uuid4().hex
        cases = self.client.create_collection(self.name, **SETTINGS)
        cases.write([record("a", privileged=True), record("b")])
        grant("read")(self.client, cases)
        if is_held:
            cases.place_hold("trial")

    def change(self, kind, client=None):
        """Returns whether it was acknowledged."""
        with suppress(tideline.Error):
            CHANGES[kind](client := client or self.client, client.collection(self.name))
            return True
        return False

    def end(self):
        """What it has come to. It is cleared away."""
        cases, shown = self.client.collection(self.name), {"documents": {}, "holds": None}
        shown["role"] = {it["name"]: it["role"] for it in self.client.grants()}.get(self.name)
        with suppress(tideline.NotFound):
            hits = cases.search(include=["text", "attributes"]).hits
            shown["documents"] = {it.id: (it.text, it.attributes.get("privileged")) for it in hits}
            shown["holds"] = cases.describe()["holds"]
        for kind in "release", "drop", "revoke":
            self.change(kind)
        return shown


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("pairs"), nodes=1) as cluster:
        yield cluster


@cache
def in_order(node, is_held, *kinds):
    matter = Matter(node, is_held)
    for kind in kinds:
        matter.change(kind)
    return matter.end()


def faults_when_late(node, first, second):
    matter, held = Matter(node, is_held := first == "release"), []
    with Gateway(node, held.append) as gateway, node.client(gateway.url, retry_for_s=0) as client:
        assert not matter.change(first, client)
    is_acknowledged = matter.change(second)
    for send in held * 2:
        send()
    outcome = matter.end()
    orders = (in_order(node, is_held, *it) for it in ([second], [first, second], [second, first]))
    is_kept = not is_acknowledged or KEEPS.get(second, bool)(outcome)
    return [] if is_kept and outcome in orders else [("late", second, outcome)]


def faults_when_repeated(node, first, second):
    matter, seconds = Matter(node, is_held := first == "release"), [second]

    def repeat(send):
        if seconds:
            send()
            matter.change(seconds.pop())
        return send()

    with Gateway(node, repeat) as gateway, node.client(gateway.url) as client:
        matter.change(first, client)
    outcome = matter.end()
    return [] if outcome == in_order(node, is_held, first, second) else [("repeated", second, outcome)]


@pytest.mark.parametrize("first", FIRSTS)
def test_a_change_that_comes_late_or_twice_undoes_no_other(node, first):
    trials = itertools.product([faults_when_late, faults_when_repeated], CHANGES)
    with ThreadPoolExecutor(4) as pool:
        assert sum(pool.map(lambda it: it[0](node, first, it[1]), trials), []) == []


COMMANDS = {
    "drop": ("create", lambda name: ["collection", "drop", name, "--yes"]),
    "release": ("hold", lambda name: ["hold", "--release", name, "trial"]),
    "purge a": ("rewrite", lambda name: ["purge", name, "a", "--yes", "--no-wait"]),
    "grant": ("revoke", lambda name: ["grant", "set", name, "--role", "write", "--collections", name]),
}


@pytest.mark.parametrize("drops_headers", [False, True])
@pytest.mark.parametrize("is_command", [False, True])
@pytest.mark.parametrize("first", COMMANDS)
def test_a_client_whose_change_was_overtaken_says_so_and_stops(node, first, is_command, drops_headers):
    (second, words), matter, sent = COMMANDS[first], Matter(node, is_held := first == "release"), []

    def repeat(send):
        sent.append(send().status_code)
        if len(sent) == 1:
            matter.change(second)
        return send()

    with Gateway(node, repeat, drops_headers) as gateway, node.client(gateway.url) as client:
        if is_command:
            assert "may have taken effect" in node.refuse(*words(matter.name), "--url", gateway.url)
        else:
            with pytest.raises(tideline.OutcomeUnknown):
                CHANGES[first](client, client.collection(matter.name))
    assert (sent, matter.end()) == ([200, 429], in_order(node, is_held, first, second))


@pytest.mark.parametrize("drops_headers", [False, True])
@pytest.mark.parametrize("is_command", [False, True])
def test_an_upload_keeps_to_its_collection(node, is_command, drops_headers, tmp_path):
    matter, batches, records = Matter(node, False), itertools.count(), [record(it) for it in "pqrs"]

    in_turn = threading.Lock()

    def remake_after_the_first(send):
        with in_turn:
            answer = send()
            if answer.url.path.endswith("/load") and next(batches) == 0:
                matter.change("remake")
        return answer

    with Gateway(node, remake_after_the_first, drops_headers) as gateway, node.client(gateway.url) as client:
        if is_command:
            (tmp_path / "in.csv").write_text("id,text,matter\n" + "".join(f"{it},old,m1\n" for it in "pqrs"))
            words = ["import", matter.name, tmp_path / "in.csv", "--batch-size", 1]
            assert "dropped" in node.refuse(*words, "--url", gateway.url)
        else:
            with pytest.raises(tideline.Conflict, match="dropped"):
                client.collection(matter.name).upload(records, batch_size=1)
    assert drops_headers or KEEPS["remake"](matter.end())


def test_a_client_of_http2_sends_over_http1_what_it_cannot_repeat(node):
    matter = Matter(node, False)
    with (
        Gateway(node, lambda send: send()) as gateway,
        node.client(gateway.url, http2=True, retry_for_s=0) as client,
    ):
        assert matter.change("drop", client)


@pytest.mark.parametrize("status", [401, 403, 404, 431])
def test_a_gateways_refusal_is_final(node, status):
    matter, sent = Matter(node, False), []

    def refuse(_):
        sent.append(status)
        return httpx.Response(status, text="<h1>No</h1>")

    with Gateway(node, refuse) as gateway, node.client(gateway.url) as client:
        with pytest.raises(tideline.Error, match=f"status {status}"):
            CHANGES["rewrite"](client, client.collection(matter.name))
        words = ["patch", matter.name, "--match", "old", "--set", "privileged=true", "--url", gateway.url]
        assert f"status {status}" in node.refuse(*words)
    assert len(sent) == 2


def test_a_child_that_is_forked_while_a_position_is_noted_gets_its_answer(node):
    client = node.client()
    with _transport._noting:
        child = multiprocessing.get_context("fork").Process(target=client.collections, daemon=True)
        child.start()
    child.join(TIMEOUT_S)
    assert child.exitcode == 0


@pytest.mark.parametrize("error", [anyio.EndOfStream(), ssl.SSLError()], ids=repr)
def test_a_cut_beneath_http2_is_no_answer(node, monkeypatch, error):
    monkeypatch.setattr(Http2Client, "request", Mock(side_effect=error))
    with node.client(http2=True, retry_for_s=0) as client, pytest.raises(tideline.NoAnswer):
        client.collections()


def test_the_guard_judges_a_patch_of_very_many_marks(node):
    """Applying the patch once for each mark would take hours."""
    cases = node.client().create_collection("marks", attributes={"tags": "keywords"}, shards=1)
    marks = [f"privileged {it}" for it in range(30_000)]
    date = {"Tideline-Position": str(cases.write([{"id": "a"}]))}
    cases.write(patch=[{"id": "a", "add": {"tags": marks}}])

    def status(removed):
        patch = {"patch": [{"id": "a", "add": {"tags": marks[:-1]}, "remove": {"tags": [removed]}}]}
        return node.http.post(
            f"{node.urls[0]}/v1/collections/marks/write", json=patch, headers=date
        ).status_code

    assert [status(marks[-1]), status("work product")] == [429, 200]


def test_a_job_that_has_waited_closes_nothing_that_was_opened_since(tmp_path, monkeypatch):
    """The job waits for the lock of a backup, and others close into another archive."""
    monkeypatch.setenv("TIDELINE_ARCHIVES", str(tmp_path / "cold"))
    with Cluster(tmp_path / "cluster", nodes=1) as cluster:
        cases, url = (
            cluster.client().create_collection("cases"),
            f"{cluster.urls[0]}/v1/collections/cases/close",
        )
        cases.write([{"id": "a"}])
        cluster.run("backup", "--archive", tmp_path / "cold/slow")
        fcntl.flock(lock := os.open(tmp_path / "cold/slow/cases", os.O_RDONLY), fcntl.LOCK_EX)
        assert cluster.http.post(url, json={"archive": str(tmp_path / "cold/slow")}).json()["state"] == "open"
        cluster.run("collection", "close", "cases", "--archive", tmp_path / "cold/other")
        cluster.run("collection", "open", "cases")
        os.close(lock)
        # A node refuses another change of the collection's state until its job has ended.
        promote = url.replace("/close", "/promote")
        eventually("the job's end", lambda: cluster.http.post(promote).status_code != 429)
        assert cases.describe()["state"] == "open"
