"""A closed collection is only in its archive, so no step of closing or opening may lose anything."""

import fcntl
import itertools
import json
import os
import shutil
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import httpx
import pytest
from playwright.sync_api import expect

import tideline
from support import TIMEOUT_S, Cluster, eventually
from test_archives import Case
from test_archives_that_change import lone_node  # noqa: F401
from test_console import visit  # noqa: F401
from test_disclose import PUBLIC_KEY, SECRET_KEY
from test_s3 import bucket, store  # noqa: F401

COLD = ["--archive", "archive"]
WORD = "unmistakableword"
SETTINGS = {"attributes": {"matter": "keyword", "tags": "keywords"}, "cluster_by": "matter", "dimensions": 2}


class Matter(Case):
    """A collection with every kind of change in its past."""

    def __init__(self, cluster, name=None, shards=2):
        super().__init__(cluster, name, shards=shards, **SETTINGS)
        if name is None:
            self.snapshots = [self.add("a", "b", "gone"), self.add("c")]
            self.purge("gone")
            self.snapshots += [self.add("a", "d"), self.ok("POST", "/write", {"delete": ["b"]})["snapshot"]]
            tag = {"patch": [{"id": "c", "add": {"tags": ["hot"]}}], "idempotency_key": "tag"}
            self.snapshots += [self.ok("POST", "/write", tag)["snapshot"], self.add()]
            self.ok("PUT", "/holds/case-1")

    def add(self, *ids):
        fields = {"text": f"price {WORD}", "vector": [1, len(ids)], "attributes": {"matter": "m1"}}
        return self.ok("POST", "/write", {"upsert": [{"id": it} | fields for it in ids]})["snapshot"]

    def state(self):
        return self.ok("GET", "")["state"]

    def command(self, verb, *flags):
        return self.cluster.run("collection", verb, self.name, *(flags or COLD))

    def refusal(self, verb, *flags):
        return self.cluster.refuse("collection", verb, self.name, *(flags or COLD))

    def everything(self):
        """All that a client can learn of it."""
        shown = self.ok("GET", "")
        search = {"text": "price", "include": ["text", "attributes"]}
        answers = [self.send("POST", "/search", search | {"snapshot": it}).json() for it in self.snapshots]
        return {
            "description": shown | {"erasing": []},
            "answers": [it.get("hits") or it["error"]["code"] for it in answers],
            "history": self.ok("GET", f"/history?after=0&through={shown['snapshot']}"),
            "changes": self.ok("GET", "/documents/c/history"),
        }


def code_of(response):
    return response.status_code, response.json().get("error", {}).get("code")


def files_with_the_word(cluster, indices=None):
    folders = [Path(cluster.nodes[index]["data"]) for index in indices or range(len(cluster.nodes))]
    files = [file for folder in folders for file in folder.rglob("*") if file.is_file()]
    try:
        return [file for file in files if WORD.encode() in file.read_bytes()]
    except FileNotFoundError:
        # A node has renamed a draft, perhaps to a name that has been read already.
        return files_with_the_word(cluster, indices)


def restart_all(cluster):
    for step, index in itertools.product([cluster.stop, cluster.start], range(len(cluster.nodes))):
        step(index)
    cluster.wait_until_ready()


@contextmanager
def relay(cluster, after, before=lambda *_: None):
    """Gives a URL of the first node. `before(path, body)` can hold a request up, and `after(path, body)`
    follows each answer. With `False` it hangs up."""

    class Relay(BaseHTTPRequestHandler):
        def relay(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            before(self.path, body)
            response = cluster.http.request(self.command, cluster.urls[0] + self.path, content=body)
            if self.path == "/livez" or after(self.path, body) is not False:
                self.send_response(response.status_code)
                self.end_headers()
                self.wfile.write(response.content)

        do_GET = do_POST = do_PUT = relay

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Relay) as server:
        threading.Thread(target=server.serve_forever, args=(0.02,), daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def kill_after_request(cluster, number, *words):
    """Runs a command until so many of its requests have taken effect. Returns whether it got that far."""
    count, child = itertools.count(1), None

    def kill(*_):
        if next(count) < number:
            return True
        eventually("the command's process", lambda: child).kill()
        return False

    with relay(cluster, kill) as url:
        child = cluster.spawn(*words, "--url", url)
        _, errors = child.communicate(timeout=TIMEOUT_S)
    assert child.returncode in (0, -9), errors
    return child.returncode != 0


def test_a_closed_collection_is_on_no_node_and_comes_back_as_it_was(own_cluster):
    matter = Matter(own_cluster)
    matter.ok("PUT", "/shards", {"shards": 4})
    eventually("the split", lambda: not matter.ok("GET", "")["splitting"])
    reader = own_cluster.client(key=own_cluster.new_key("m1", role="read", scopes=["m1"]))
    scoped = reader.collection(matter.name).search(text="price", scope="m1")
    before, answer = matter.everything(), matter.ok("POST", "/search", {"text": "price"})
    assert files_with_the_word(own_cluster)
    for _ in range(2):
        assert "only copy" in matter.command("close")
        assert files_with_the_word(own_cluster) == []
        restart_all(own_cluster)
        shown = matter.ok("GET", "")
        assert (shown["state"], shown["archive"]) == ("closed", os.path.abspath("archive"))
        assert shown | {"state": "open", "archive": None} == before["description"] | {"archive": None}
        assert "archive" not in reader.collection(matter.name).describe()
        for method, route, body in [
            ("POST", "/search", {}),
            ("POST", "/write", {"delete": ["a"]}),
            ("POST", "/purge", {"ids": ["a"]}),
            ("POST", "/patch", {"filter": {"exists": "matter"}, "unset": ["tags"]}),
            ("GET", "/documents/a", None),
            ("PATCH", "", {"attributes": {"new": "keyword"}}),
            ("PUT", "/shards", {"shards": 8}),
        ]:
            assert code_of(matter.send(method, route, body)) == (409, "closed"), route
        with pytest.raises(tideline.Closed):
            reader.rerun(scoped.receipt)
        assert code_of(matter.send("DELETE", "")) == (409, "conflict")
        assert matter.ok("PUT", "", SETTINGS)["state"] == "closed"
        assert "exists" in own_cluster.refuse("restore", matter.name, *COLD)
        own_cluster.run("collection", "open", matter.name)
        assert matter.everything() == before
        assert own_cluster.client().rerun(answer["receipt"]).snapshot == answer["snapshot"]
        assert reader.rerun(scoped.receipt).hits == scoped.hits
    again = {"patch": [{"id": "c", "add": {"tags": ["hot"]}}], "idempotency_key": "tag"}
    assert matter.ok("POST", "/write", again)["snapshot"] == matter.snapshots[-2]
    stale = {"delete": ["a"], "if_unchanged_since": matter.snapshots[0]}
    assert code_of(matter.send("POST", "/write", stale)) == (409, "conflict")
    matter.add("e")
    matter.backup()
    later = reader.collection(matter.name).search(text="price", scope="m1")
    assert [hit.id for hit in later] == ["a", "c", "d", "e"]
    Path("receipt.json").write_text(json.dumps(dict(later.receipt)))
    Path("signers.json").write_text(own_cluster.run("signers"))
    own_cluster.run("verify", "receipt.json", *COLD, "--signers", "signers.json")


@pytest.mark.parametrize("verb", ["close", "open"])
@pytest.mark.parametrize("victims", ["the command", "the command and every node"])
def test_nothing_is_lost_wherever_closing_or_opening_is_killed(own_cluster, verb, victims):
    """Each killed command is followed in turn by itself, and by the other one."""
    matter, states = Matter(own_cluster, shards=1), set()
    for number in itertools.count(1):
        for then in ("close", "open") if victims == "the command" else (verb,):
            matter.snapshots.append(matter.add(f"after-{number}-{then}"))
            before = matter.everything()
            if verb == "open":
                matter.command("close")
            was_killed = kill_after_request(own_cluster, number, "collection", verb, matter.name, *COLD)
            if victims != "the command":
                restart_all(own_cluster)
            states.add(matter.state())
            if then == "close":
                matter.command("close")
                assert (matter.state(), files_with_the_word(own_cluster)) == ("closed", [])
            matter.command("open")
            assert matter.everything() == before
        if not was_killed:
            break
    assert states == {"open", "closed", "closing" if verb == "close" else "opening"}


def test_every_acknowledged_write_outlasts_closings_under_load_and_faults(own_cluster):
    case, is_over = Case(own_cluster, shards=3), threading.Event()

    def write(node):
        acknowledged, refused = set(), set()
        for name in (f"{node}-{number}" for number in itertools.count()):
            if is_over.wait(0.01):
                return acknowledged, refused
            try:
                response = case.send("POST", "/write", {"upsert": [{"id": name}]}, node=node)
            except httpx.TransportError:
                continue
            if response.is_success:
                acknowledged.add(name)
            elif not response.json()["error"]["retryable"]:
                assert code_of(response) == (409, "closed"), response.text
                refused.add(name)

    with ThreadPoolExecutor() as pool:
        writers = [pool.submit(write, node) for node in range(3)]
        try:
            for victim, verb in itertools.product(range(3), ["close", "open"]):
                child = own_cluster.spawn("collection", verb, case.name, *COLD)
                own_cluster.stop(victim)
                own_cluster.start(victim)
                _, errors = child.communicate(timeout=TIMEOUT_S)
                assert child.returncode == 0, errors
                own_cluster.wait_until_ready()
        finally:
            is_over.set()
    acknowledged, refused = (
        set().union(*sets) for sets in zip(*(it.result() for it in writers), strict=True)
    )
    found = {hit["id"] for hit in case.ok("POST", "/search", {"k": 100_000})["hits"]}
    assert acknowledged and refused
    assert (acknowledged - found, refused & found) == (set(), set())


def test_a_node_that_slept_through_closing_and_opening_serves_only_the_new_replicas(own_cluster):
    matter = Matter(own_cluster)
    matter.ok("DELETE", "/holds/case-1")
    own_cluster.stop(2)
    closing = own_cluster.spawn("collection", "close", matter.name, *COLD)
    eventually(
        "the closing", lambda: matter.ok("GET", "")["erasing"] == ["n3"] and matter.state() == "closed"
    )
    closing.kill()
    closing.communicate()
    matter.command("open")
    matter.purge("a", "b", "c", "d")
    assert "n3" in matter.ok("GET", "")["erasing"] and files_with_the_word(own_cluster, [2])
    own_cluster.start(2)
    eventually("the erasure", lambda: matter.ok("GET", "")["erasing"] == [])
    own_cluster.wait_until_ready()
    assert (matter.found(), files_with_the_word(own_cluster)) == ([], [])
    assert not list(Path(own_cluster.nodes[2]["data"]).rglob("unexplained"))


def flip_a_bit(matter):
    file = max(matter.folder.glob("*.bodies"), key=lambda it: it.stat().st_size)
    content = file.read_bytes()
    file.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))


def test_closing_mends_an_old_file_and_deletes_nothing_while_the_archive_stays_damaged(cluster):
    matter = Matter(cluster)
    before = matter.everything()
    matter.backup()

    def damage(path, _):
        if path.endswith("/backup/ending"):
            flip_a_bit(matter)

    with relay(cluster, damage) as url:
        assert "damaged" in matter.refusal("close", *COLD, "--url", url)
    assert matter.state() == "closing"
    assert "being closed" in cluster.refuse("backup", matter.name, *COLD)
    matter.command("close")
    matter.command("open")
    assert matter.everything() == before


def test_a_write_after_the_read_back_keeps_the_replicas(cluster):
    matter = Matter(cluster)

    def reopen(path, _):
        if path.endswith("/backup/ending"):
            cluster.run("collection", "open", matter.name)
            matter.add("late")
            matter.ok("POST", "/restore/step", "begin_closing")

    with relay(cluster, reopen) as url:
        assert "exactly the writes" in matter.refusal("close", *COLD, "--url", url)
    cluster.run("collection", "open", matter.name)
    assert "late" in matter.found()


@pytest.mark.parametrize("place", ["{data}/cold", "link/cold", "new/../link/cold", "linked-inside"])
def test_an_archive_in_a_data_folder_is_refused(cluster, place):
    case, data = Case(cluster), Path(cluster.nodes[1]["data"])
    Path("link").symlink_to(data)
    Path("linked-inside").mkdir()
    Path("linked-inside", case.name).symlink_to(data / "shards")
    said = cluster.refuse("collection", "close", case.name, "--archive", place.format(data=data))
    assert "data folder" in said and not (data / "cold").exists()
    assert case.ok("GET", "")["state"] == "open"


def test_only_an_archive_with_exactly_its_writes_opens_it_and_damage_can_be_put_right(cluster):
    matter = Matter(cluster)
    matter.backup("older")
    matter.add("e")
    before = matter.everything()
    matter.command("close")
    assert "exactly the writes" in matter.refusal("open", "--archive", "older")
    assert "exactly its writes" in matter.refusal("close", "--archive", "older")
    assert matter.state() == "closed"
    shutil.copytree("archive", "copy")
    flip_a_bit(matter)
    assert ".bodies" in matter.refusal("open")
    assert (matter.state(), matter.found()) == ("opening", "closed")
    matter.command("open", "--archive", "copy")
    assert matter.everything() == before


def test_closing_waits_for_another_backup(cluster):
    matter = Matter(cluster)
    matter.backup()
    fcntl.flock(lock := os.open(matter.folder, os.O_RDONLY), fcntl.LOCK_EX)
    child = cluster.spawn("collection", "close", matter.name, *COLD)
    with pytest.raises(subprocess.TimeoutExpired):
        child.wait(2)
    os.close(lock)
    child.communicate(timeout=TIMEOUT_S)
    assert (child.returncode, matter.state()) == (0, "closed")


def test_a_backup_fails_if_its_archive_has_lost_a_closed_collection(lone_node):  # noqa: F811
    matter = Matter(lone_node)
    matter.command("close")
    shutil.rmtree(matter.folder)
    assert "manifest is missing" in lone_node.refuse("backup", *COLD)
    lone_node.run("backup", "--archive", "other")


def test_an_encrypted_archive_must_be_read_back_with_its_key(cluster):
    matter, flags = Matter(cluster), [*COLD, "--recipient", PUBLIC_KEY]
    before = matter.everything()
    matter.refusal("close", *flags)
    assert matter.state() == "open"
    Path("key").write_text(SECRET_KEY)
    assert ", encrypted" in matter.command("close", *flags, "--identity", "key")
    matter.refusal("open")
    assert matter.state() == "closed"
    matter.command("open", "--identity", "key")
    assert matter.everything() == before


def test_a_collection_is_closed_into_s3_and_an_empty_one_too(cluster, bucket):  # noqa: F811
    matter, empty = Matter(cluster), Case(cluster)
    before = matter.everything()
    for name, verb in itertools.product([matter.name, empty.name], ["close", "close", "open", "open"]):
        cluster.run("collection", verb, name, "--archive", bucket.archive)
    assert (matter.everything(), empty.found()) == (before, [])


def test_no_backup_of_another_cluster_changes_a_closed_collection(lone_node, tmp_path):  # noqa: F811
    matter = Matter(lone_node)
    before = matter.everything()
    matter.command("close")
    files = {it: it.read_bytes() for it in matter.folder.iterdir()}
    assert "left out, since it is closed" in lone_node.run("backup", *COLD)
    with Cluster(tmp_path / "trial", nodes=1) as trial:
        trial.run("restore", matter.name, *COLD)
        copy = Case(trial, matter.name)
        copy.ok("DELETE", "/holds/case-1")
        copy.purge("a")
        assert "only copy" in trial.refuse("backup", *COLD)
        copy.drop()
        trial.spawn("backup", *COLD).communicate()
    assert {it: it.read_bytes() for it in matter.folder.iterdir()} == files
    matter.command("open")
    assert matter.everything() == before


def test_a_new_cluster_gets_a_closed_collection_as_closed_with_its_later_holds(lone_node, tmp_path):  # noqa: F811
    matter, moved = Matter(lone_node), Matter(lone_node)
    before = matter.everything()
    lone_node.run("backup", *COLD)
    moved.add("only-in-cold")
    moved.command("close", "--archive", "cold")
    matter.command("close")
    matter.ok("PUT", "/holds/case-2", {"scope": "m1"})
    assert "alone has its last writes" in lone_node.run("backup", *COLD)
    with Cluster(tmp_path / "new", nodes=1) as new:
        for _ in range(2):
            assert f"{moved.name}: left out, since its last writes" in new.run("restore", *COLD)
        [shown] = new.client().collections()
        assert (shown["state"], shown["hold_scopes"]) == ("closed", {"case-2": "m1"})
        assert files_with_the_word(new) == []
        matter.cluster = new
        matter.command("open")
        assert matter.everything() | {"description": None} == before | {"description": None}


def test_a_backup_names_a_purge_that_closing_has_kept_from_its_archive(lone_node):  # noqa: F811
    case = Case(lone_node)
    case.write("a", "secret")
    case.backup()
    case.purge("a")
    lone_node.run("collection", "close", case.name, "--archive", "cold")
    for _ in range(2):
        assert "closed before its purge" in lone_node.refuse("backup", *COLD)
    lone_node.run("collection", "open", case.name)
    lone_node.run("backup", *COLD)
    assert "secret" not in case.archived_text()


def test_a_closed_collection_verifies_after_a_rotation_and_can_be_dropped(lone_node):  # noqa: F811
    matter = Matter(lone_node)
    Path("answer.json").write_text(json.dumps(matter.ok("POST", "/search", {"text": "price"})))
    matter.command("close")
    for verb in ("close", "open"):
        matter.command(verb)
        Path("signers.json").write_text(lone_node.run("signers", "--rotate"))
        lone_node.run("verify", "answer.json", *COLD, "--signers", "signers.json")
    matter.command("close")
    matter.ok("DELETE", "/holds/case-1")
    matter.ok("DELETE", "")
    assert "recorded as dropped" in lone_node.run("backup", *COLD)
    assert matter.ok("PUT", "", {})["state"] == "open" and matter.found() == []


def test_a_node_closes_and_opens_by_itself_but_only_with_its_own_archives(tmp_path, monkeypatch):
    monkeypatch.setenv("TIDELINE_ARCHIVES", str(tmp_path / "cold"))
    with Cluster(tmp_path / "cluster") as cluster:
        matter = Matter(cluster)
        before, collection = matter.everything(), cluster.client().collection(matter.name)
        with pytest.raises(tideline.Conflict, match="not among"):
            collection.close_into(str(tmp_path / "elsewhere"))
        assert not (tmp_path / "elsewhere").exists()
        for _ in range(2):
            collection.close_into(str(tmp_path / "cold/2027"))
        assert files_with_the_word(cluster) == []
        with pytest.raises(tideline.Closed):
            collection.search()
        collection.open()
        assert matter.everything() == before


def test_the_console_names_a_closed_collection_and_lists_it_last(lone_node, visit):  # noqa: F811
    _, bolt = [lone_node.client().create_collection(name) for name in ("acme", "bolt")]
    lone_node.run("collection", "close", "acme", *COLD)
    expect(visit(lone_node, bolt).locator("#collection option")).to_have_text(["bolt", "acme (closed)"])
