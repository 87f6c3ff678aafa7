"""Archives that take a backup while they are restored or checked, or that have outlived a collection."""

import json
import os
import subprocess
import threading
from pathlib import Path

import pytest

from archive_reader import manifest_of, newest_record
from support import PROGRAM, TIMEOUT_S, Cluster
from test_archives import Case
from test_s3 import bucket, refusal, store  # noqa: F401


@pytest.fixture
def lone_node(tmp_path):
    with Cluster(tmp_path / "lone", nodes=1) as cluster:
        yield cluster


def restore_only_the_first_write(case, first, target, page=None):
    """Leaves what an interrupted command does."""
    seal = manifest_of(case.folder)["seal"]
    for file in case.folder.glob("scope-chains-*"):
        seal["scope_chains"] = file.read_text()
    page = page or case.ok("GET", f"/history?after=0&through={first['last_write']}")
    partial = Case(target, case.name)
    partial.ok("PUT", "/restore", {"seal": seal})
    partial.ok("POST", "/restore", {"writes": page["writes"], "chain": first["chain"]})
    assert partial.ok("GET", "")["restoring"]
    return partial


@pytest.mark.parametrize("has_news", [False, True])
def test_an_interrupted_restore_goes_on_after_a_backup(cluster, own_cluster, has_news):
    case = Case(cluster, attributes={"matter": "keyword"}, cluster_by="matter")
    first = case.write("a", "secret")
    seal = case.ok("GET", "/seal")
    second = case.write("b")
    case.ok("PUT", "/holds/early", {"scope": "m1"})
    case.backup()
    partial = restore_only_the_first_write(case, seal, own_cluster)
    Case(cluster)
    if has_news:
        cluster.client().collection(case.name).add_attributes({"note": "keyword"})
        for number in range(30):
            last = case.write(f"c{number:02}", idempotency_key=str(number))
        case.ok("POST", "/write", {"patch": [{"id": "b", "set": {"note": "new"}}]})
        case.purge("a")
        case.ok("PUT", "/holds/late", {})
    answer = case.ok("POST", "/search", {"text": "price", "k": 100})
    case.backup()

    own_cluster.run("restore", "--archive", "archive")
    assert partial.ok("GET", "")["holds"] == case.ok("GET", "")["holds"]
    assert [partial.found(it) for it in (None, first, second)] == [
        case.found(it) for it in (None, first, second)
    ]
    Path("receipt.json").write_text(json.dumps(answer["receipt"]))
    own_cluster.run("rerun", "receipt.json")
    if has_news:
        assert partial.write("c29", idempotency_key="29") == last
    assert partial.write("later") > case.ok("GET", "")["snapshot"]
    partial.backup()
    own_cluster.run("check-archive", "--archive", "archive")


def test_an_interrupted_restore_goes_on_with_no_earlier_backup_and_no_namesake(cluster, lone_node):
    case = Case(cluster)
    case.write("a")
    seal = case.ok("GET", "/seal")
    case.backup("earlier")
    case.write("b")
    case.backup()
    restore_only_the_first_write(case, seal, lone_node)
    case.ok("DELETE", "")
    case.ok("PUT", "", {})
    case.write("c")
    case.backup("namesake")
    for archive in ("earlier", "namesake"):
        assert "not a restore of this archive" in lone_node.refuse("restore", "--archive", archive)
    lone_node.run("restore", "--archive", "archive")


def test_a_collection_that_was_restored_on_other_shards_is_backed_up_again(lone_node):
    case, text = Case(lone_node, shards=4), " ".join(f"line{number % 500}" for number in range(300_000))
    case.ok("POST", "/write", {"upsert": [{"id": f"SCAN-{it:02}", "text": text} for it in range(1, 13)]})
    case.backup()
    case.ok("DELETE", "")
    lone_node.run("restore", "--archive", "archive", "--shards", 3)
    case.write("new")
    case.backup()
    lone_node.run("check-archive", "--archive", "archive")


def run_through(bucket, meddle, cluster, *words):  # noqa: F811
    with bucket.behind(meddle) as url:
        command, env = [PROGRAM, *words, "--archive", bucket.archive], os.environ | cluster.env
        env["AWS_ENDPOINT"] = url
        return subprocess.run(command, env=env, capture_output=True, text=True, timeout=TIMEOUT_S)


@pytest.mark.parametrize("suffix", [".heads", ".bodies"])
@pytest.mark.parametrize("command", ["check-archive", "verify", "restore"])
def test_a_backup_that_replaces_files_fails_no_reader(cluster, lone_node, bucket, command, suffix):  # noqa: F811
    case, lock, done = Case(cluster, shards=1), threading.Lock(), []
    case.write("a", "secret")
    case.ok("POST", "/write", {"delete": ["a"]})
    case.write("b")
    cluster.run("search", case.name, "price", "--receipt", "receipt.json")
    Path("signers.json").write_text(cluster.run("signers"))
    case.backup(bucket.archive)

    def back_up_first(request, forward):
        with lock:
            if request.path.endswith(suffix) and not done:
                case.purge("a")
                done.append(case.backup(bucket.archive))
        return forward()

    more = ["receipt.json", "--signers", "signers.json"] if command == "verify" else []
    outcome = run_through(bucket, back_up_first, lone_node, command, *more)
    assert done and outcome.returncode == 0, outcome.stderr


def test_a_file_that_can_not_be_fetched_is_not_called_damaged(cluster, bucket):  # noqa: F811
    case = Case(cluster)
    case.write("a")
    case.backup(bucket.archive)

    def forbid(request, forward):
        return refusal(403, "AccessDenied") if request.path.endswith(".bodies") else forward()

    said = run_through(bucket, forbid, cluster, "check-archive").stderr
    assert "not checked" in said and "damaged" not in said and "not sound" not in said


def new_recipient(name):
    subprocess.run(["age-keygen", "-o", name], check=True, capture_output=True)
    return subprocess.check_output(["age-keygen", "-y", name], text=True).strip()


@pytest.mark.parametrize("was_encrypted", [False, True])
def test_encrypting_an_archive_fails_until_its_dropped_collections_are_encrypted(lone_node, was_encrypted):
    backup, old, new = ["backup", "--archive", "archive"], new_recipient("old"), new_recipient("new")
    Case(lone_node).write("a")
    (closed := Case(lone_node)).write("a")
    lone_node.run(*backup, *(["--recipient", old] if was_encrypted else []))
    closed.ok("DELETE", "")
    assert f"doesn't have them: {closed.name}." in lone_node.refuse(*backup, "--recipient", new)

    lone_node.run("restore", closed.name, "--archive", "archive", "--identity", "old")
    lone_node.run(*backup, "--recipient", new)
    closed.ok("DELETE", "")
    lone_node.run(*backup, "--recipient", new)
    lone_node.run("check-archive", "--archive", "archive", "--identity", "new")
    assert "not checked" in lone_node.refuse("check-archive", "--archive", "archive", "--identity", "old")


def test_a_backup_of_everything_finishes_an_encryption_that_was_interrupted(lone_node):
    first, second = Case(lone_node), Case(lone_node)
    second.write("a", "secret")
    lone_node.run("backup", "--archive", "archive")
    lone_node.run("backup", first.name, "--archive", "archive", "--recipient", new_recipient("key"))
    assert "not encrypted" in second.backup()
    assert "not encrypted" not in lone_node.run("backup", "--archive", "archive")
    assert all(file.read_bytes().startswith(b"age-") for file in second.runs())


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_a_users_own_manifest_is_no_collection(lone_node, encoding):
    (own := Path("archive/2027-production/manifest.json")).parent.mkdir(parents=True)
    own.write_text('{"version": 3, "seal": true, "volumes": ["VOL001"]}', encoding)
    full, empty = Case(lone_node), Case(lone_node)
    full.write("a")
    lone_node.run("backup", "--archive", "archive")
    lone_node.run("check-archive", "--archive", "archive")
    for case in (full, empty):
        case.ok("DELETE", "")
    lone_node.run("restore", "--archive", "archive")
    assert (full.found(), empty.found()) == (["a"], [])

    newest_record(full.folder).write_bytes(own.read_bytes())
    newest_record(empty.folder).write_bytes(b"")
    names = ", ".join(sorted([full.name, empty.name]))
    assert f"not sound: {names}" in lone_node.refuse("check-archive", "--archive", "archive")
