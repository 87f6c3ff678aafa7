"""A restore, an opening, a follower and a promotion all end with what the first site had."""

import json
import random
import threading
from contextlib import ExitStack
from pathlib import Path

import pytest

from support import Cluster, eventually
from test_archives import Case
from test_closing import SETTINGS, Matter, code_of, relay
from test_second_site import ALL, Sites, sites  # noqa: F401

TRUST = ["--signers", "signers.json"]
SCOPES = ["m1", "m2"]


class History(Case):
    """A collection to which random things happen. It remembers every request that had an idempotency key."""

    def __init__(self, cluster, seed):
        super().__init__(cluster, shards=1, **SETTINGS)
        self.random, self.sent, self.documents, self.holds = random.Random(seed), [], {}, {}
        self.is_closed = False
        self.upsert()

    def keyed(self, route, body):
        body |= {"idempotency_key": f"key-{len(self.sent)}"}
        self.sent.append((route, body, self.ok("POST", route, body)))

    def upsert(self):
        name = self.random.choice("abcd")
        attributes = {"matter": SCOPES[ord(name) % 2]}
        self.documents[name] = {"id": name, "text": f"price {len(self.sent)}", "attributes": attributes}
        self.keyed("/write", {"upsert": [self.documents[name]]})

    def load_nothing_new(self):
        self.upsert()
        return lambda document=self.sent[-1][1]["upsert"]: self.keyed(
            "/load", {"documents": document, "replace": True}
        )

    def tag(self):
        self.upsert()
        [document] = self.sent[-1][1]["upsert"]
        self.keyed("/write", {"patch": [{"id": document["id"], "add": {"tags": [str(len(self.sent))]}}]})

    def remove(self):
        name = self.random.choice("abcd")
        if self.holds or self.random.random() < 0.5:
            self.keyed("/write", {"delete": [name]})
        else:
            self.purge(name)

    def add_attribute(self):
        self.ok("PATCH", "", {"attributes": {f"added{len(self.sent)}": "keyword"}})

    def change_a_hold(self):
        label = self.random.choice(["one", "two"])
        if self.holds.pop(label, False):
            self.ok("DELETE", f"/holds/{label}")
        if scope := self.random.choice([*SCOPES, "all", None]):
            self.ok("PUT", f"/holds/{label}", None if scope == "all" else {"scope": scope})
            self.holds[label] = scope

    def set_closed(self, is_closed):
        if is_closed != self.is_closed:
            self.cluster.run("collection", "close" if is_closed else "open", self.name, *ALL)
        self.is_closed = is_closed

    def go_on(self, ends_closed):
        """Returns what is to happen just after the next backup."""
        self.set_closed(False)
        for step in self.random.choices(
            [self.upsert, self.tag, self.remove, self.add_attribute, self.change_a_hold], k=4
        ):
            step()
        later = self.load_nothing_new()
        self.shown = shown(self, self)
        self.set_closed(ends_closed)
        for _ in range(3 * ends_closed):
            self.change_a_hold()
        return None if ends_closed else later


def description(case):
    body = case.ok("GET", "")
    return {
        it: body.get(it) for it in ("snapshot", "holds", "hold_scopes", "attributes", "cluster_by", "shards")
    }


def shown(case, history):
    """All that a client can learn of the documents, at every snapshot that a write has named."""

    def answer(snapshot, scope):
        search = {"text": "price", "include": ["text", "attributes"], "snapshot": snapshot, "scope": scope}
        found = case.send("POST", "/search", search).json()
        return (
            (found["hits"], found["receipt"].get("scope_root")) if "hits" in found else found["error"]["code"]
        )

    last = case.ok("GET", "")
    snapshots = sorted({answer["snapshot"] for *_, answer in history.sent} | {last["snapshot"]})
    return {
        "answers": [answer(snapshot, scope) for snapshot in snapshots for scope in [*SCOPES, None]],
        "history": case.ok("GET", f"/history?after=0&through={last['snapshot']}"),
        "last_purge": last["last_purge"],
    }


def assert_whole(history, cluster, expected):
    copy = Case(cluster, history.name)
    assert description(copy) == expected
    cluster.run("collection", "open", history.name)
    assert (description(copy), shown(copy, history)) == (expected, history.shown)
    for route, body, answer in history.sent:
        assert copy.ok("POST", route, body) == answer
    assert description(copy) == expected


@pytest.mark.parametrize("seed", [1, 2])
def test_every_path_ends_with_what_the_first_site_had(sites, tmp_path, seed):  # noqa: F811
    closings = [[0, 0, 0], [0, 0, 1], [1, 0, 1], [0, 1, 0], [1, 1, 1]]
    histories = [History(sites.first, f"{seed} {it}") for it in closings]
    with ExitStack() as stack:
        named, whole, drill = (stack.enter_context(Cluster(tmp_path / it, nodes=1)) for it in "abc")
        drilling = Sites(sites.first, drill, tmp_path)
        with sites.following(), drilling.following():
            waiting = []
            for step in range(3):
                for later in filter(None, waiting):
                    later()
                waiting = [it.go_on(bool(plan[step])) for it, plan in zip(histories, closings, strict=True)]
                Path("signers.json").write_text(sites.first.run("signers", *["--rotate"] * (step == seed)))
                for site in (sites, drilling):
                    site.back_up(*histories)
        expected = [description(it) for it in histories]
        named.run("restore", *(it.name for it in histories), *ALL, *TRUST)
        whole.run("restore", *ALL, *TRUST)
        drill.run("collection", "promote", "--all", "--without-archive")
        for cluster in (named, whole, drill, sites.first, sites.second):
            if cluster is sites.second:
                cluster.run("collection", "promote", "--all", *TRUST)
            for history, described in zip(histories, expected, strict=True):
                assert_whole(history, cluster, described)


@pytest.mark.parametrize("order", [("archive", "cold"), ("cold", "archive")])
def test_a_hold_that_was_widened_in_another_archive_is_as_wide_after_both_are_restored(sites, order):  # noqa: F811
    matter = Matter(sites.first)
    matter.backup()
    matter.add("e")
    matter.ok("PUT", "/holds/wide", {"scope": "m1"})
    matter.command("close", "--archive", "cold")
    Path("cold").rename("offline")
    matter.ok("DELETE", "/holds/wide")
    matter.ok("PUT", "/holds/wide")
    assert "holds have changed" in sites.first.refuse("backup", *ALL)
    Path("offline").rename("cold")
    for archive in order:
        sites.second.run("restore", "--archive", archive, *TRUST)
    found = description(sites.copy(matter))
    assert (found["holds"], found["hold_scopes"] or {}) == (["case-1", "wide"], {})


def test_a_damaged_ending_stops_a_restore_by_name(sites):  # noqa: F811
    case = Case(sites.first)
    sites.first.run("collection", "close", case.name, *ALL)
    case.ok("PUT", "/holds/case-1")
    sites.first.run("backup", *ALL)
    record = max(case.folder.glob("manifest.json.*"))
    record.write_text(record.read_text().replace("case-1", "case-2"))
    assert "--allow-outdated" in sites.second.refuse("restore", case.name, *ALL, *TRUST)
    sites.second.run("restore", case.name, *ALL, *TRUST, "--allow-outdated")


def test_a_follower_that_is_opened_again_keeps_its_name_and_its_holds_meanwhile(sites):  # noqa: F811
    matter, seen = Matter(sites.first), []
    copy = sites.copy(matter)
    matter.command("close")
    with sites.following():
        sites.back_up(matter)
    matter.command("open")
    matter.ok("DELETE", "/holds/case-1")
    matter.purge("a")
    matter.ok("PUT", "/holds/case-2")
    sites.first.run("backup", *ALL)

    def look(*_):
        seen.append(
            (code_of(copy.send("POST", "/search", {}))[1], bool(copy.send("GET", "").json().get("holds")))
        )

    with relay(sites.second, look) as url, sites.following("--url", url):
        eventually("the opening", lambda: seen and seen[-1][0] is None)
    assert set(seen) == {("closed", True), (None, True)}
    assert copy.found() == ["c", "d"]


def test_a_backup_that_a_promotion_gives_up_leaves_no_attribute_outside_the_chains(sites):  # noqa: F811
    matter, is_held, is_over = Matter(sites.first), threading.Event(), threading.Event()
    with sites.following():
        sites.back_up(matter)
    matter.ok("PATCH", "", {"attributes": {"custodian": "keyword"}})
    matter.add("e")
    sites.first.run("backup", *ALL)

    def hold_up(path, _):
        if path.endswith("/restore/blocks"):
            is_held.set()
            is_over.wait()

    with relay(sites.second, lambda *_: None, before=hold_up) as url:
        try:
            with sites.following("--url", url):
                eventually("the batch", is_held.is_set)
            sites.second.run("collection", "promote", "--all", "--without-archive")
        finally:
            is_over.set()
    copy, document = sites.copy(matter), {"id": "f", "attributes": {"matter": "m1", "custodian": "lay"}}
    copy.ok("POST", "/write", {"upsert": [document]})
    answer = copy.ok("POST", "/search", {"scope": "m1", "filter": {"eq": {"custodian": "lay"}}})
    Path("receipt.json").write_text(json.dumps(answer["receipt"]))
    sites.second.run(
        "disclose",
        "receipt.json",
        "-o",
        "package",
        "--accept",
        "--with-attributes",
        "custodian",
        "--include-privileged",
    )
    Path("signers.json").write_text(sites.second.run("signers"))
    sites.second.run("verify", "package", *TRUST)


def test_a_followers_receipt_verifies_with_its_own_list(sites):  # noqa: F811
    matter = Matter(sites.first)
    with sites.following():
        sites.back_up(matter)
    Path("answer.json").write_text(json.dumps(sites.copy(matter).ok("POST", "/search", {"text": "price"})))
    assert "second site" in sites.second.refuse("verify", "answer.json", *ALL, *TRUST)
    Path("signers.json").write_text(sites.second.run("signers"))
    sites.second.run("verify", "answer.json", *ALL, *TRUST)


def test_a_matter_that_could_not_be_opened_again_is_closed_only_with_a_flag(tmp_path, monkeypatch):
    monkeypatch.setenv("TIDELINE_MEMORY_LIMIT", "1GiB")
    with Cluster(tmp_path / "cluster", nodes=1) as cluster:
        case, ids = Case(cluster, shards=1, dimensions=4096), [str(it) for it in range(400_000)]
        for write in [{"upsert": [{"id": it} for it in ids]}, {"delete": ids[1:]}]:
            case.ok("POST", "/write", write)
        assert "could not be opened again" in cluster.refuse("collection", "close", case.name, *ALL)
        assert case.found() == ["0"]
        cluster.run("collection", "close", case.name, *ALL, "--without-room")
