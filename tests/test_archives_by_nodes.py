"""Archives that the nodes read and write themselves, and the restore of one lost shard."""

import json
import os
import select
import subprocess
import threading
from contextlib import contextmanager
from pathlib import Path

import pytest

import archive_reader
from support import PROGRAM, TIMEOUT_S, Cluster, Proxy, eventually
from test_archives import Case
from test_s3 import bucket, puts_bodies, store  # noqa: F401


def fill(case, writes, prefix="d"):
    """Each write has about a megabyte. Returns the ids."""
    ids = [[f"{prefix}{write:02}-{place:02}" for place in range(20)] for write in range(writes)]
    for batch in ids:
        case.ok(
            "POST", "/write", {"upsert": [{"id": it, "text": f"secret {it}".ljust(50_000)} for it in batch]}
        )
    return [it for batch in ids for it in batch]


@pytest.mark.parametrize("on_s3", [False, True])
def test_nodes_use_an_archive_themselves_only_where_they_are_allowed_to(tmp_path, monkeypatch, bucket, on_s3):  # noqa: F811
    archive = bucket.archive if on_s3 else str(tmp_path / "archive")
    monkeypatch.setenv("TIDELINE_ARCHIVES", archive)
    with Cluster(tmp_path / "cluster") as cluster:
        case = Case(cluster, shards=6)
        ids = fill(case, 30)
        assert "directly" in case.backup(archive)
        assert "directly" not in case.backup(archive + "2")
        case.ok("DELETE", "")
        assert "directly" in cluster.run("restore", "--archive", archive, "--shards", 4)
        assert case.found() == ids

        # The runs of six shards are now written again from four, and with one node less.
        cluster.stop(2)
        eventually("a purge", lambda: case.send("POST", "/purge", {"ids": ids[:1]}).is_success)
        assert "replacing 3" in case.backup(archive)
        cluster.run("check-archive", "--archive", archive)
        assert on_s3 or f"secret {ids[0]}" not in case.archived_text()
        assert on_s3 or sorted(archive_reader.texts(case.folder)) == ids[1:]


def test_a_node_writes_nothing_elsewhere_and_nothing_to_a_folder_that_is_not_shared(tmp_path, monkeypatch):
    monkeypatch.setenv("TIDELINE_ARCHIVES", f"{tmp_path}/archive,{tmp_path}/own")
    with Cluster(tmp_path / "cluster", nodes=1) as cluster:
        case, requests = Case(cluster, shards=1), []
        case.write("a")

        def note(path, request, answer):
            requests.extend([request] if path.endswith("/backup/run") else [])
            return answer

        with Proxy(cluster, note) as proxy:
            assert "directly" in case.backup_through(proxy).stdout
        [request] = requests
        for name in ("elsewhere", "own"):
            os.makedirs(f"{name}/{case.name}")
        Path("elsewhere", case.name, request["draft"]).touch()
        for place, cause in [
            ("elsewhere", "not among"),
            ("own/../elsewhere", "not among"),
            ("own", "other files"),
        ]:
            refusal = case.send("POST", "/backup/run", request | {"location": f"{tmp_path}/{place}"})
            assert refusal.status_code == 400 and cause in refusal.text
            assert not list(Path(place).rglob("*.heads"))


@contextmanager
def node_behind(bucket, meddle, tmp_path, monkeypatch):  # noqa: F811
    """Gives a collection on a node that reaches the bucket through `meddle`. Commands reach it directly."""
    monkeypatch.setenv("TIDELINE_ARCHIVES", bucket.archive)
    with bucket.behind(meddle) as url:
        monkeypatch.setenv("AWS_ENDPOINT", url)
        with Cluster(tmp_path / "cluster", nodes=1) as cluster:
            monkeypatch.setenv("AWS_ENDPOINT", bucket.store)
            yield Case(cluster, shards=1)


def test_a_node_stores_a_run_once_however_many_requests_that_outlasts(tmp_path, monkeypatch, bucket):  # noqa: F811
    uploads, answers = [], []

    def dawdle(request, forward):
        if puts_bodies(request):
            uploads.append(request.path)
            eventually("three answers to the command", lambda: len(answers) >= 3)
        return forward()

    def note(path, _, answer):
        answers.extend([answer] if path.endswith("/backup/run") else [])
        return answer

    with node_behind(bucket, dawdle, tmp_path, monkeypatch) as case, Proxy(case.cluster, note) as proxy:
        case.write("a")
        words = [PROGRAM, "backup", "--archive", bucket.archive, "--url", proxy.url]
        assert "directly" in subprocess.check_output(words, text=True, timeout=TIMEOUT_S)
        assert len(uploads) == 1
        case.cluster.run("check-archive", "--archive", bucket.archive)


@pytest.mark.parametrize("conditions", ["etag", "disabled"])
def test_a_killed_backup_brings_no_purged_content_back_after_the_next(
    tmp_path,
    monkeypatch,
    bucket,  # noqa: F811
    conditions,
):
    monkeypatch.setenv("AWS_CONDITIONAL_PUT", conditions)
    is_held, may_go_on, has_ended = (threading.Event() for _ in range(3))

    def hold(request, forward):
        """Like a slow link, which delivers an upload unless its sender has hung up meanwhile."""
        if not puts_bodies(request) or is_held.is_set():
            return forward()
        is_held.set()
        may_go_on.wait(TIMEOUT_S)
        answer = None if select.select([request.connection], [], [], 0)[0] else forward()
        has_ended.set()
        return answer

    with node_behind(bucket, hold, tmp_path, monkeypatch) as case:
        case.write("a", "secret")
        with case.cluster.spawn("backup", "--archive", bucket.archive) as killed:
            assert is_held.wait(TIMEOUT_S)
            killed.kill()
        case.purge("a")
        case.backup(bucket.archive)
        may_go_on.set()
        assert has_ended.wait(TIMEOUT_S) and not bucket.runs()


def test_one_lost_shard_is_restored_alone_but_not_from_an_archive_that_lacks_one_of_its_writes(
    tmp_path, monkeypatch
):
    monkeypatch.setenv("TIDELINE_SMALL_THRESHOLDS", "true")
    with Cluster(tmp_path / "cluster") as cluster:
        case = Case(cluster, shards=2)
        ids = [f"d{number:02}" for number in range(60)]
        for name in ids[:30]:
            case.write(name)
        case.backup()
        case.backup("early")
        case.ok("DELETE", "")
        cluster.run("restore", "--archive", "archive", "--shards", 3)
        for name in ids[30:]:
            case.write(name)
        case.purge(*ids[:6])
        answer = case.ok("POST", "/search", {"text": "price", "k": 100})
        case.backup()
        words = ["restore", case.name, "--lost-shard", 1, "--archive"]
        assert "is not lost" in cluster.run(*words, "archive")
        eventually("the parts to be gone", lambda: not case.ok("GET", "")["erasing"])

        for index in range(3):
            cluster.stop(index)
        for index, node in enumerate(cluster.nodes):
            for file in filter(Path.is_file, Path(node["data"]).glob("shards/*-1/**/*")):
                file.write_bytes(b"damaged")
            cluster.start(index)
        eventually("the loss", lambda: case.found() == "corrupt_data")
        assert "newer archive" in cluster.refuse(*words, "early")
        assert case.found() == "corrupt_data"
        assert "serves again" in cluster.run(*words, "archive")
        cluster.wait_until_ready()
        assert case.found() == ids[6:]
        assert not list(cluster.folder.glob("*/data/shards/*.kept"))
        Path("answer.json").write_text(json.dumps(answer))
        cluster.run("rerun", "answer.json")


def test_a_shard_that_serves_is_called_not_lost_although_its_archive_is_old(cluster):
    case = Case(cluster, shards=1)
    case.write("a")
    case.backup()
    cluster.run("purge", case.name, "a", "--yes")
    assert "is not lost" in cluster.run("restore", case.name, "--archive", "archive", "--lost-shard", 0)
