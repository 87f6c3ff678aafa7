"""A second site follows an archive, answers as the first does, and can take its place."""

import itertools
import json
import os
import re
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest

import tideline
from archive_reader import manifest_of, newest_record
from support import TIMEOUT_S, Cluster, eventually
from test_archives import Case
from test_archives_by_nodes import fill
from test_closing import WORD, Matter, code_of, files_with_the_word, kill_after_request, relay, restart_all
from test_s3 import bucket, store  # noqa: F401

ALL = ["--archive", "archive"]


class Sites:
    """The second site's commands run as on another machine, which knows only the first's list of signers."""

    def __init__(self, first, second, folder):
        self.first, self.second = first, second
        second.env["XDG_STATE_HOME"] = str(folder / "state-of-the-second")
        Path("signers.json").write_text(first.run("signers"))

    @contextmanager
    def following(self, *flags):
        words = [
            "restore",
            *(flags if "--archive" in flags else [*ALL, *flags]),
            "--follow",
            "--every",
            "50ms",
        ]
        with open("follower.log", "a") as log:
            child = self.second.spawn(*words, "--signers", "signers.json", stdout=log, stderr=log)
        try:
            yield child
        finally:
            child.kill()
            child.wait()

    def copy(self, case):
        return Case(self.second, case.name)

    def back_up(self, *cases, flags=ALL):
        """Returns once the second site shows these as the first does."""
        self.first.run("backup", *flags)

        def shown(case):
            body = case.send("GET", "").json()
            state = body.get("state", "").replace("following", "open")
            return state, [body.get(it) for it in ("snapshot", "holds", "attributes", "restoring")]

        for case in cases:
            eventually(case.name, lambda case=case: shown(case) == shown(self.copy(case)))


@pytest.fixture
def sites(tmp_path):
    with Cluster(tmp_path / "first", nodes=1) as first, Cluster(tmp_path / "second", nodes=1) as second:
        Path("archive").mkdir()
        yield Sites(first, second, tmp_path)


def assert_same(matter, sites):
    copy = Matter(sites.second, matter.name)
    copy.snapshots = matter.snapshots
    assert copy.everything() | {"description": None} == matter.everything() | {"description": None}


def batch_end(which, batch):
    """The write that a request with a batch comes `after`, or goes `through`."""
    return int(re.search(rb'"%b":\[(\d+),' % which.encode(), batch)[1])


def test_a_follower_takes_writes_purges_holds_and_drops_and_refuses_changes(sites):
    matter, other = Matter(sites.first), Case(sites.first)
    copy, reader = sites.copy(matter), sites.second.client()
    with sites.following():
        sites.back_up(matter, other)
        assert_same(matter, sites)
        shown = copy.ok("GET", "")
        assert (shown["state"], shown["follows"], shown["shards"]) == (
            "following",
            os.path.abspath("archive"),
            2,
        )
        for route, body in [("/search", {}), ("/searches", {"searches": [{}]}), ("/explain", {"match": "a"})]:
            assert copy.ok("POST", route, body)["following"] and "following" not in matter.ok(
                "POST", route, body
            )
        for method, route, body in [
            ("POST", "/write", {"delete": ["a"]}),
            ("POST", "/purge", {"ids": ["a"]}),
            ("POST", "/patch", {"filter": {"exists": "tags"}, "unset": ["tags"]}),
            ("POST", "/load", {"documents": [{"id": "new"}]}),
            ("PATCH", "", {"attributes": {"new": "keyword"}}),
            ("PUT", "/holds/other", None),
            ("DELETE", "/holds/case-1", None),
            ("PUT", "/shards", {"shards": 4}),
            ("DELETE", "", None),
        ]:
            assert code_of(copy.send(method, route, body)) == (409, "read_only"), route
        assert "follows" in sites.second.refuse("collection", "close", matter.name, "--archive", "cold")
        assert "left out" in sites.second.run("backup", *ALL)

        matter.ok("PATCH", "", {"attributes": {"new": "keyword"}})
        matter.snapshots.append(matter.add("e"))
        assert copy.found(matter.snapshots[-1]) == "invalid_request"
        scoped = matter.ok("POST", "/search", {"text": "price", "scope": "m1"})
        sites.back_up(matter)
        assert_same(matter, sites)
        rerun = reader.rerun(scoped["receipt"])
        assert rerun.following and [hit.id for hit in rerun] == [hit["id"] for hit in scoped["hits"]]
        own = copy.ok("POST", "/search", {"text": "price", "scope": "m1"})["receipt"]
        assert own["scope_root"] == scoped["receipt"]["scope_root"]
        eventually("the renewal", lambda: sites.copy(other).found(matter.snapshots[-1]) == [])

        matter.ok("DELETE", "/holds/case-1")
        matter.purge("a", "b", "c", "d", "e")
        other.ok("PUT", "/holds/case-2")
        sites.back_up(matter, other)
        eventually("the erasure", lambda: copy.ok("GET", "")["erasing"] == [])
        assert files_with_the_word(sites.second) == []
        assert_same(matter, sites)

        other.ok("DELETE", "/holds/case-2")
        other.ok("DELETE", "")
        sites.back_up(other)
        assert sites.copy(other).found() == "not_found"


def test_a_follower_closes_and_opens_with_its_first_site(sites):
    matter, early, moved = Matter(sites.first), Matter(sites.first), Matter(sites.first)
    early.command("close")
    with sites.following():
        sites.back_up(matter, early, moved)
        matter.snapshots.append(matter.add("e"))
        matter.command("close")
        early.ok("PUT", "/holds/case-2")
        moved.add("e")
        moved.command("close", "--archive", "cold")
        sites.back_up(matter, early)
        eventually("the drop", lambda: sites.copy(moved).found() == "not_found")
        eventually("the deletion", lambda: sites.copy(matter).ok("GET", "")["erasing"] == [])
        assert "follows" in sites.second.refuse("collection", "open", early.name)
        matter.command("open")
        matter.snapshots.append(matter.add("f"))
        sites.back_up(matter)
        assert_same(matter, sites)
    assert "stays closed" in sites.second.run("collection", "promote", "--all")
    sites.second.run("collection", "open", early.name)
    assert sites.copy(early).found() == ["a", "c", "d"]
    sites.copy(early).write("new")
    sites.second.run("backup", *ALL)


def test_between_two_batches_a_follower_answers_as_of_its_last_whole_backup(sites):
    case, seen = Case(sites.first, shards=2), {}
    first = case.write("a")
    with sites.following():
        sites.back_up(case)
    ids = fill(case, 20)
    case.purge(ids[0])
    sites.first.run("backup", *ALL)

    def await_turn(path, batch):
        """The command sends all batches at once."""
        if path.endswith("/restore/blocks"):
            eventually("the look after the batch before", lambda: batch_end("after", batch) in [first, *seen])

    def look(path, batch):
        if path.endswith("/restore/blocks"):
            answer = sites.copy(case).send("POST", "/search", {"k": 1, "count": True}).json()
            shown = (answer["snapshot"], answer["count"]) if "hits" in answer else answer
            seen.setdefault(batch_end("through", batch), shown)

    last = case.ok("GET", "")["snapshot"]
    with relay(sites.second, look, before=await_turn) as url, sites.following("--url", url):
        eventually("the last batch", lambda: last in seen)
    assert seen.pop(last) == (last, len(ids))
    assert seen and seen == dict.fromkeys(seen, (first, 1))


def test_while_several_batches_commit_a_follower_answers_as_of_a_whole_backup(sites):
    case, seen = Case(sites.first, shards=2), set()
    first = case.write("a")
    with sites.following():
        sites.back_up(case)
    ids = fill(case, 20)
    sites.first.run("backup", *ALL)
    last, deadline = case.ok("GET", "")["snapshot"], time.monotonic() + TIMEOUT_S

    def look():
        answer = sites.copy(case).ok("POST", "/search", {"k": 1, "count": True})
        seen.add((answer["snapshot"], answer["count"]))

    look()
    with sites.following():
        while (last, len(ids) + 1) not in seen and time.monotonic() < deadline:
            look()
    assert seen == {(first, 1), (last, len(ids) + 1)}


def test_a_timer_merges_small_runs_while_a_follower_reads_them(sites):
    case, ids = Case(sites.first, shards=1), [f"d{number:02}" for number in range(40)]

    def manifest():
        return manifest_of(case.folder) if newest_record(case.folder).exists() else {"seal": {}}

    timer = sites.first.spawn("backup", *ALL, "--every", "10ms", stdout=subprocess.DEVNULL)
    try:
        with sites.following():
            for name in ids:
                write = case.write(name, f"secret-{name}")
                eventually("a backup", lambda write=write: manifest()["seal"].get("last_write") == write)
            assert len(manifest()["runs"]) == 1 + len(ids) - 32
            case.purge(ids[0])
            eventually("the follower", lambda: sites.copy(case).found() == ids[1:])
    finally:
        timer.terminate()
        timer.communicate(timeout=TIMEOUT_S)
    sites.first.run("backup", *ALL)
    sites.first.run("check-archive", *ALL)
    assert f"secret-{ids[0]}" not in case.archived_text()


@pytest.mark.parametrize("on_s3", [False, True])
def test_a_first_site_that_returns_after_a_promotion_adds_nothing_to_the_archive(sites, bucket, on_s3):  # noqa: F811
    archive = ["--archive", bucket.archive if on_s3 else "archive"]
    case, idle = Case(sites.first), Case(sites.first)
    key = sites.first.new_key("writer", role="write")
    with sites.following(*archive, "--with-access") as follower:
        sites.back_up(case, idle, flags=[*archive, "--with-access"])
        eventually("the key", lambda: "keys and grants: as of" in Path("follower.log").read_text())
        follower.send_signal(signal.SIGSTOP)
        resend = {"upsert": [{"id": "a"}], "idempotency_key": "first"}
        kept, new = case.ok("POST", "/write", resend)["snapshot"], Case(sites.first)
        sites.first.run("backup", *archive)
        lost = case.write("lost")
        sites.first.stop(0)
        said = sites.second.run("collection", "promote", "--all")
        assert f"{case.name}: promoted, and takes writes. It has every write up to {kept}, which" in said
        follower.send_signal(signal.SIGCONT)
        assert follower.wait(TIMEOUT_S) == 0
    copy = sites.copy(case)
    assert [it["state"] for it in sites.second.client().collections()] == ["open"] * 3
    assert copy.ok("POST", "/write", resend)["snapshot"] == kept
    assert sites.second.client(key=key).collection(case.name).write([{"id": "b"}]) > lost + 2**32
    assert (copy.found(), copy.found(lost)) == (["a", "b"], "snapshot_purged")
    assert "following" not in copy.ok("POST", "/search", {})

    sites.first.start(0)
    sites.first.wait_until_ready()
    new.ok("DELETE", "")
    latest = Case(sites.first)
    for names in ([], [case.name], [idle.name], [latest.name]):
        assert "promoted" in sites.first.refuse("backup", *names, *archive)
    assert "promoted" in sites.first.refuse("collection", "close", case.name, *archive)
    sites.second.run("backup", *archive)
    checked = sites.second.run("check-archive", *archive)
    assert latest.name not in checked and "dropped" not in checked

    # The first site comes back as a follower of the second.
    with Cluster(Path("anew").absolute(), nodes=1) as anew:
        back = Sites(sites.second, anew, Path("back").absolute())
        with back.following(*archive):
            back.back_up(copy, flags=archive)
        assert back.copy(case).found() == ["a", "b"]


def test_a_promotion_of_one_collection_takes_only_that_from_a_first_site_that_goes_on(sites):
    case, other, is_over = Case(sites.first), Case(sites.first), threading.Event()

    def write():
        return [
            case.write(f"d{n:04}") for n in itertools.takewhile(lambda _: not is_over.wait(0.02), range(999))
        ]

    with sites.following(), ThreadPoolExecutor() as pool:
        sites.back_up(case, other)
        timer, writes = sites.first.spawn("backup", *ALL, "--every", "300ms"), pool.submit(write)
        try:
            eventually("some writes", lambda: len(sites.copy(case).found()) > 5)
            sites.second.run("collection", "promote", case.name)
            last = sites.copy(case).ok("GET", "")["snapshot"]
            assert sites.copy(case).found() == case.found(last)
            sites.copy(case).write("second")
            other.write("goes-on")
            eventually("the other", lambda: sites.copy(other).found() == ["goes-on"])
        finally:
            is_over.set()
            timer.kill()
            timer.communicate()
        assert last in writes.result()
    assert "promoted" in sites.first.refuse("backup", case.name, *ALL)
    sites.second.run("backup", *ALL)


def test_a_drill_leaves_the_archive_to_the_first_site(sites):
    case = Case(sites.first)
    with sites.following():
        sites.back_up(case)
        sites.second.run("collection", "promote", "--all", "--without-archive")
        sites.copy(case).write("drill")
        case.write("real")
        sites.first.run("backup", *ALL)
        eventually("the refusal", lambda: "is no follower" in Path("follower.log").read_text())
        assert sites.copy(case).found() == ["drill"]
        sites.copy(case).ok("DELETE", "")
        eventually("a new follower", lambda: sites.copy(case).found() == ["real"])


def test_a_follower_takes_nothing_from_a_key_that_it_has_no_reason_to_trust(sites):
    case = Case(sites.first)
    with sites.following():
        sites.back_up(case)
        rotated = sites.first.run("signers", "--rotate")
        case.write("a")
        sites.first.run("backup", *ALL)
        eventually("the refusal", lambda: "nothing here knows" in Path("follower.log").read_text())
        assert sites.copy(case).found() == []
        Path("signers.json").write_text(rotated)
        sites.back_up(case)
    Path("answer.json").write_text(json.dumps(sites.copy(case).ok("POST", "/search", {})))
    sites.second.run("collection", "promote", case.name)
    Path("signers.json").write_text(sites.second.run("signers"))
    sites.second.run("verify", "answer.json", *ALL, "--signers", "signers.json")


def test_nothing_is_lost_wherever_a_promotion_and_its_site_are_killed(sites):
    for number in itertools.count(1):
        matter = Matter(sites.first, shards=1)
        flags = ["--archive", f"archive/{number}"]
        Path(flags[1]).mkdir()
        with sites.following(*flags):
            sites.back_up(matter, flags=[matter.name, *flags])
        matter.ok("DELETE", "/holds/case-1")
        matter.purge("d")
        matter.snapshots.append(matter.add("e"))
        matter.backup(flags[1])
        was_killed = kill_after_request(sites.second, number, "collection", "promote", matter.name)
        restart_all(sites.second)
        sites.second.run("collection", "promote", matter.name)
        assert_same(matter, sites)
        sites.copy(matter).write("new", WORD)
        sites.second.run("backup", matter.name, *flags)
        assert "promoted" in sites.first.refuse("backup", matter.name, *flags)
        if not was_killed:
            break


def test_a_node_promotes_by_itself(tmp_path, monkeypatch):
    monkeypatch.setenv("TIDELINE_ARCHIVES", str(tmp_path / "archive"))
    with Cluster(tmp_path / "first", nodes=1) as first, Cluster(tmp_path / "second") as second:
        Path("archive").mkdir()
        sites, case = Sites(first, second, tmp_path), Case(first)
        with sites.following():
            sites.back_up(case)
        last, copy = case.write("a"), second.client().collection(case.name)
        first.run("backup", *ALL)
        with pytest.raises(tideline.ReadOnly):
            copy.write([{"id": "b"}])
        assert copy.promote() == copy.promote() == last
        copy.write([{"id": "b"}])
        assert "promoted" in first.refuse("backup", *ALL)


def test_a_damaged_newest_backup_leaves_the_one_before_to_promote(sites):
    case = Case(sites.first, shards=1)
    case.write("a")
    with sites.following():
        sites.back_up(case)
    old = set(case.runs())
    case.write("b")
    sites.first.run("backup", *ALL)
    [file] = [it for it in set(case.runs()) - old if it.suffix == ".bodies"]
    file.write_bytes((content := file.read_bytes())[:-1] + bytes([content[-1] ^ 1]))
    assert file.name in sites.second.refuse("collection", "promote", "--all")
    sites.second.run("collection", "promote", "--all", "--without-archive")
    sites.copy(case).write("c")
    assert sites.copy(case).found() == ["a", "c"]


def test_a_lost_write_takes_effect_when_resent_wherever_its_backup_was_given_up(sites):
    for number in itertools.count(1):
        case, flags = Case(sites.first, shards=1), ["--archive", f"archive/{number}"]
        Path(flags[1]).mkdir()
        case.write("a", idempotency_key="kept")
        with sites.following(*flags):
            sites.back_up(case, flags=[case.name, *flags])
        case.write("b", idempotency_key="last")
        sites.first.run("backup", case.name, *flags)
        was_killed = kill_after_request(sites.second, number, "collection", "promote", case.name)
        sites.second.run("collection", "promote", case.name, "--without-archive")
        copy = sites.copy(case)
        copy.ok("POST", "/write", {"delete": ["a"]})
        copy.write("a", idempotency_key="kept")
        copy.write("b", idempotency_key="last")
        assert copy.found() == ["b"]
        if not was_killed:
            break


@pytest.mark.parametrize("flags", [[], ["--with-access"]])
@pytest.mark.parametrize("is_by_name", [False, True])
def test_a_promotion_takes_the_last_keys_if_the_site_has_followed_them(sites, flags, is_by_name):
    case, old = Case(sites.first), sites.first.new_key("old", role="read")
    sites.first.run("backup", *ALL, "--with-access")
    with sites.following(*flags):
        sites.back_up(case)
    sites.first.run("key", "revoke", "old")
    new = sites.first.new_key("new", role="read")
    sites.first.run("backup", *ALL)
    sites.second.run("collection", "promote", case.name if is_by_name else "--all")
    for key in [old] if flags else [old, new]:
        with pytest.raises(tideline.Unauthorized):
            sites.second.client(key=key).whoami()
    if flags:
        sites.second.client(key=new).whoami()
