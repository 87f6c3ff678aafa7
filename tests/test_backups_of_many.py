"""A backup of all collections does little for the unchanged ones, and still covers their snapshots."""

import json
import shutil
from pathlib import Path
from urllib.parse import unquote

import pytest

import tideline
from archive_reader import manifest_of, newest_record
from support import TIMEOUT_S, Cluster, eventually
from test_archives import Case
from test_archives_that_change import lone_node  # noqa: F401
from test_closing import relay
from test_disclose import PUBLIC_KEY, SECRET_KEY
from test_s3 import bucket, store  # noqa: F401

ALL = ["--archive", "archive"]


@pytest.fixture
def site(tmp_path):
    with Cluster(tmp_path / "site", nodes=1) as cluster:
        yield cluster


def filled(cluster, count):
    cases = [Case(cluster, shards=1) for _ in range(count)]
    for case in cases:
        case.write("a")
    return cases


def files_of(case):
    return {it.name: it.stat().st_mtime_ns for it in case.folder.iterdir()}


def test_only_a_collection_that_has_changed_is_asked_for_and_written(lone_node):  # noqa: F811
    busy, *idle = filled(lone_node, 20)
    lone_node.run("backup", *ALL)
    before, paths = [files_of(case) for case in idle], []
    busy.write("b")
    with relay(lone_node, lambda path, _: paths.append(path)) as url:
        assert lone_node.run("backup", *ALL, "--url", url).count("wrote 0 files") == len(idle)
    assert {path.split("/")[3] for path in paths if path.startswith("/v1/collections/")} == {busy.name}
    assert [files_of(case) for case in idle] == before


def test_no_backup_reads_a_manifest_more_than_a_few_times(lone_node, bucket):  # noqa: F811
    cases = filled(lone_node, 12)
    for is_first in (True, False):
        reads = []

        def count(request, forward, reads=reads):
            reads.extend([request.path] if request.command == "GET" else [])
            return forward()

        with bucket.behind(count) as url:
            lone_node.env["AWS_ENDPOINT"] = url
            lone_node.run("backup", "--archive", bucket.archive)
        listings, files = (
            [unquote(it) for it in reads if ("list-type" in it) == kind] for kind in (True, False)
        )
        counts = [sum(f"{case.name}/manifest.json" in path for path in files) for case in cases]
        assert max(counts) <= 3 and (is_first or min(counts) > 0)
        counts = [sum(case.name in path for path in listings) for case in cases]
        assert min(counts) > 0 and max(counts) <= (8 if is_first else 4)


@pytest.mark.parametrize("renewals", ["sound", "altered", "missing"])
def test_a_renewed_backup_covers_the_snapshots_since(lone_node, site, renewals):  # noqa: F811
    busy, idle = filled(lone_node, 2)
    lone_node.run("backup", *ALL)
    later, file = busy.write("b"), Path("archive/.renewals")
    Path("answer.json").write_text(json.dumps(idle.ok("POST", "/search", {"snapshot": later})))
    Path("signers.json").write_text(lone_node.run("signers"))
    lone_node.run("backup", *ALL)
    if renewals == "altered":
        renewal = json.loads(file.read_text())[idle.name]
        file.write_text(json.dumps({idle.name: renewal | {"through": renewal["through"] + 1}}))
    if renewals == "missing":
        file.unlink()
    lone_node.run("verify", "answer.json", *ALL, "--signers", "signers.json")
    site.run("restore", *ALL)
    assert Case(site, idle.name).found(later) == (["a"] if renewals == "sound" else "snapshot_purged")


@pytest.mark.parametrize("change", ["hold", "attribute", "rotation", "lost file", "leftover", "recipient"])
def test_a_change_without_a_write_is_backed_up_too(lone_node, change):  # noqa: F811
    [case] = filled(lone_node, 1)
    lone_node.run("backup", *ALL)
    [bodies], before = case.folder.glob("*.bodies"), files_of(case)
    {
        "hold": lambda: case.ok("PUT", "/holds/case-1"),
        "attribute": lambda: case.ok("PATCH", "", {"attributes": {"new": "keyword"}}),
        "rotation": lambda: lone_node.run("signers", "--rotate"),
        "lost file": bodies.unlink,
        "leftover": lambda: shutil.copy(bodies, f"{bodies}#1"),
        "recipient": lambda: None,
    }[change]()
    lone_node.run("backup", *ALL, *(["--recipient", PUBLIC_KEY] if change == "recipient" else []))
    assert newest_record(case.folder).name not in before and len(files_of(case)) == len(before)
    lone_node.run("check-archive", *ALL)


def test_a_timer_outlasts_its_cluster(lone_node):  # noqa: F811
    [case] = filled(lone_node, 1)

    def has(write):
        return newest_record(case.folder).exists() and manifest_of(case.folder)["seal"]["last_write"] == write

    timer = lone_node.spawn("backup", *ALL, "--every", "100ms")
    try:
        for name in "bc":
            write = case.write(name)
            eventually("a backup", lambda write=write: has(write))
            lone_node.stop(0)
            lone_node.start(0)
            lone_node.wait_until_ready()
    finally:
        timer.terminate()
    timer.communicate(timeout=TIMEOUT_S)
    assert timer.returncode == 0
    lone_node.run("check-archive", *ALL)


@pytest.mark.parametrize("is_encrypted", [False, True])
def test_keys_grants_and_shard_counts_come_with_an_archive(lone_node, site, is_encrypted):  # noqa: F811
    case = Case(lone_node, shards=3, attributes={"matter": "keyword"})
    case.ok("POST", "/write", {"upsert": [{"id": it, "attributes": {"matter": it}} for it in "ab"]})
    confined = lone_node.new_key("confined", role="read", filter={"eq": {"matter": "a"}})
    revoked = lone_node.new_key("revoked", role="admin")
    lone_node.client().set_grant("lawyers", role="read")
    answer = lone_node.client(key=confined).collection(case.name).search()
    lone_node.run("backup", *ALL, "--with-access", *(["--recipient", PUBLIC_KEY] if is_encrypted else []))
    lone_node.run("key", "revoke", "revoked")
    lone_node.run("backup", *ALL)
    record = newest_record(Path("archive"), ".access").read_bytes()
    assert (
        record.split(b"\n")[1].startswith(b"age-encryption") == is_encrypted
        and confined.encode() not in record
    )
    Path("key").write_text(SECRET_KEY)
    site.run("restore", *ALL, "--with-access", "--identity", "key")
    assert Case(site, case.name).ok("GET", "")["shards"] == 3
    assert [hit.id for hit in site.client(key=confined).rerun(answer.receipt)] == ["a"]
    assert site.client().grants() == lone_node.client().grants()
    with pytest.raises(tideline.Unauthorized):
        site.client(key=revoked).whoami()


@pytest.mark.parametrize("flags", [[], ["--shards", 2]])
def test_a_collection_that_splits_by_itself_does_so_after_a_restore(lone_node, site, flags):  # noqa: F811
    cases = [Case(lone_node, shards=None) for _ in range(6)] + [Case(lone_node, shards=3)]

    def layouts(cluster):
        shown = [Case(cluster, case.name).ok("GET", "") for case in cases]
        return [(it["shards"], it["automatic"]) for it in shown]

    assert {(1, True), (3, False)} <= set(layouts(lone_node))
    lone_node.run("backup", *ALL)
    for _ in range(2):
        site.run("restore", *ALL, *flags)
    assert layouts(site) == ([(2, False)] * len(cases) if flags else layouts(lone_node))
    before = files_of(cases[0])
    lone_node.run("backup", *ALL)
    assert files_of(cases[0]) == before


def test_keys_of_an_unknown_signer_are_not_restored(lone_node, site, tmp_path, monkeypatch):  # noqa: F811
    filled(lone_node, 1)
    secret = lone_node.new_key("intruder", role="admin")
    lone_node.run("backup", *ALL, "--with-access")
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "another-machine"))
    assert "not known to be in use" in site.refuse("restore", *ALL, "--with-access")
    with pytest.raises(tideline.Unauthorized):
        site.client(key=secret).whoami()
