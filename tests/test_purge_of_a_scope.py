"""One request purges a whole scope, its deleted documents included, and nothing of the others."""

import json
from pathlib import Path

import pytest

import tideline
from support import eventually
from test_archives import Case


class Firm(Case):
    def __init__(self, cluster, kind="keyword", shards=3):
        super().__init__(
            cluster, cluster_by="matter", attributes={"matter": kind, "note": "keyword"}, shards=shards
        )
        self.api = cluster.client().collection(self.name)

    def add(self, matter, *ids, text="price"):
        attributes = {} if matter is None else {"matter": matter}
        upserts = [{"id": name, "text": text, "attributes": attributes} for name in ids]
        return self.ok("POST", "/write", {"upsert": upserts})["snapshot"]

    def status_of(self, name, snapshot):
        return self.send("GET", f"/documents/{name}?snapshot={snapshot}").status_code

    def files_with(self, word):
        eventually("the erasure", lambda: not self.api.describe()["erasing"])
        files = (path for node in self.cluster.nodes for path in Path(node["data"]).rglob("*"))
        return [path for path in files if word.encode() in contents(path)]


def contents(path):
    try:
        return path.read_bytes()
    except (FileNotFoundError, IsADirectoryError):
        return b""


@pytest.fixture
def firm(cluster):
    return Firm(cluster)


def test_a_matter_leaves_every_disk_and_archive_and_the_others_still_verify(cluster, firm):
    secret = f"secret{firm.name}"
    firm.add("m2", "other")
    firm.add("m1", "live", "deleted", "replaced", "earlier", text=f"price {secret}")
    firm.api.patch({"eq": {"matter": "m1"}}, set={"note": secret})
    old = firm.add("m1", "replaced")
    answer = firm.ok("POST", "/search", {"text": "price", "scope": "m2"})
    firm.ok("POST", "/write", {"delete": ["deleted"]})
    firm.backup()
    assert secret in firm.archived_text()
    assert firm.api.purge(["earlier"]).documents is None

    assert "nothing was purged" in cluster.refuse("purge", firm.name, "--scope", "m1")
    assert firm.api.preview_purge(scope="m1")["documents"] == 3
    assert firm.status_of("deleted", old) == 200
    assert "purged 3 documents" in cluster.run("purge", firm.name, "--scope", "m1", "--yes")

    assert [firm.status_of(name, old) for name in ("live", "deleted", "replaced", "other")] == [
        410,
        410,
        410,
        200,
    ]
    assert firm.files_with(secret) == []
    repeated = firm.api.purge(scope="m1")
    assert repeated == tideline.Purged(firm.api.describe()["snapshot"], 0, 0)
    assert (
        firm.ok("POST", "/search", {"text": "price", "scope": "m2", "snapshot": old})["hits"]
        == answer["hits"]
    )
    firm.backup()
    assert secret not in firm.archived_text()
    Path("answer.json").write_text(json.dumps(answer))
    Path("signers.json").write_text(cluster.run("signers"))
    cluster.run("verify", "answer.json", "--signers", "signers.json", "--archive", "archive")
    firm.drop_and_restore()
    assert (firm.found(), firm.status_of("deleted", old)) == (["other"], 410)
    assert [hit.id for hit in cluster.client().rerun(answer["receipt"]).hits] == ["other"]


@pytest.mark.parametrize("held", [None, "m1"])
def test_a_hold_refuses_it_and_one_on_another_scope_does_not(firm, held):
    firm.add("m1", "a")
    firm.add("m2", "b")
    firm.api.place_hold("other", scope="m2")
    firm.api.place_hold("case", scope=held)
    with pytest.raises(tideline.Conflict, match="case"):
        firm.api.purge(scope="m1", shared="purge")
    assert firm.found() == ["a", "b"]
    firm.api.release_hold("case")
    assert firm.api.purge(scope="m1").documents == 1
    assert firm.found() == ["b"]


def test_documents_that_have_moved_are_purged_or_kept_only_when_asked(cluster, firm):
    firm.add("m2", "came", "was_purged")
    firm.purge("was_purged")
    old = firm.add("m1", "stayed", "came", "left", "lost_its_matter", "was_purged")
    firm.add("m2", "left")
    firm.add(None, "lost_its_matter")
    shared = ["came", "left", "lost_its_matter"]
    assert firm.api.preview_purge(scope="m1")["shared"] == shared
    with pytest.raises(tideline.Conflict) as refusal:
        firm.api.purge(scope="m1")
    assert refusal.value.ids == shared
    firm.api.place_hold("case", scope="m2")
    with pytest.raises(tideline.Conflict, match="case"):
        firm.api.purge(scope="m1", shared="purge")
    assert len(firm.found()) == 5

    assert "kept 3" in cluster.run("purge", firm.name, "--scope", "m1", "--shared", "keep", "--yes")
    assert (firm.found(), firm.status_of("left", old)) == (shared, 200)
    firm.api.release_hold("case")
    assert firm.api.purge(scope="m1", shared="purge").documents == 3
    assert (firm.found(), firm.status_of("left", old)) == ([], 410)


def test_a_late_copy_of_the_request_spares_a_new_matter_of_that_name(cluster, firm):
    firm.add("m1", "a")
    dated = {"Tideline-Position": firm.send("GET", "").headers["Tideline-Position"]}
    url = f"{cluster.urls[0]}/v1/collections/{firm.name}/purge"
    assert cluster.http.post(url, json={"scope": "m1"}, headers=dated).json()["documents"] == 1
    firm.add("m1", "b")
    assert "Tideline-Late" in cluster.http.post(url, json={"scope": "m1"}, headers=dated).headers
    assert firm.found() == ["b"]


def test_a_matter_of_more_documents_than_one_write_takes(cluster):
    firm = Firm(cluster, kind="integer", shards=2)
    for batch in range(7):
        firm.add(7, *(f"{batch}-{number}" for number in range(10_000)), text="")
    firm.add(8, "other")
    assert "purged 70000 documents" in cluster.run("purge", firm.name, "--scope", "7", "--yes", "--no-wait")
    assert firm.found() == ["other"]
    firm.ok("DELETE", "")


@pytest.mark.parametrize(
    "body",
    [{}, {"ids": ["a"], "scope": "m1"}, {"ids": ["a"], "shared": "keep"}, {"scope": 1}, {"scope": None}],
)
def test_a_request_that_is_unclear_purges_nothing(firm, body):
    firm.add("m1", "a")
    assert [firm.send("POST", route, body).status_code for route in ("/purge", "/purge/preview")] == [
        400,
        400,
    ]
    assert firm.found() == ["a"]
