"""What a cluster keeps, and what it refuses, after a force has given up the end of its log."""

import shutil
import time
from pathlib import Path

import pytest

import tideline
from archive_reader import newest_record
from support import TIMEOUT_S, Cluster, corpus, eventually
from test_archives import Case
from test_runbook import force_recovery, load, replace_disks


def force_without(cluster, change):
    """Makes a change that only the lost disks have, and returns its result."""
    cluster.stop(0)
    cluster.client().collection("cases").write([{"id": "once there is a leader again"}])
    result = change()
    replace_disks(cluster, 1, 2)
    cluster.start(0)
    force_recovery(cluster)
    return result


def test_a_force_lets_no_revoked_key_in_and_no_held_document_be_destroyed(own_cluster):
    cases, _ = load(own_cluster)
    keys = {
        name: own_cluster.run("key", "create", name, "--role=admin").strip() for name in ("leaver", "stayer")
    }

    def search_as(name, url):
        return own_cluster.client(url, key=keys[name], retry_for_s=0).collection("cases").search(text="price")

    def revoke_and_hold():
        own_cluster.run("key", "revoke", "leaver")
        own_cluster.run("hold", "cases", "trial")

    force_without(own_cluster, revoke_and_hold)
    for url in own_cluster.urls:
        with pytest.raises(tideline.NoQuorum, match="confirm access"):
            search_as("leaver", url)
        as_leaver = {"Authorization": f"Bearer {keys['leaver']}"}
        assert (
            own_cluster.http.put(f"{url}/v1/cluster/confirmed/access", headers=as_leaver).status_code == 503
        )
    for command in (["purge", "cases", "D00001"], ["collection", "drop", "cases"]):
        assert "confirm holds" in own_cluster.refuse(*command, "--yes")
    assert own_cluster.run("status").count("A forced recovery awaits") == 2

    own_cluster.run("key", "revoke", "leaver")
    own_cluster.run("cluster", "confirm", "holds", "--folder", own_cluster.folder)
    own_cluster.run("purge", "cases", "D00001", "--yes")
    with pytest.raises(tideline.NoQuorum, match="confirm access"):
        search_as("stayer", own_cluster.urls[0])
    own_cluster.run("cluster", "confirm", "access")
    for url in own_cluster.urls:
        assert own_cluster.client(url, key=keys["stayer"]).collection("cases").ranking().count == 99
        with pytest.raises(tideline.Unauthorized):
            search_as("leaver", url)


def test_a_snapshot_that_a_force_has_lost_shows_no_other_documents(own_cluster):
    cases, _ = load(own_cluster)
    lost = force_without(own_cluster, lambda: cases.write([{"id": "lost"}]))
    for number in range(30):
        cases.write([{"id": f"later{number}"}])
    answer = own_cluster.http.post(
        f"{own_cluster.urls[0]}/v1/collections/cases/search", json={"snapshot": lost}
    )
    assert answer.status_code == 409 and "another history" in answer.text


def test_a_force_that_loses_a_restore_refuses_the_snapshots_after_it(own_cluster, tmp_path):
    with Cluster(tmp_path / "other", nodes=1) as other:
        moved = Case(other)
        moved.write("a")
        moved.backup()
    cases, _ = load(own_cluster)

    def restore_and_write():
        own_cluster.run("restore", "--archive", "archive")
        return cases.write([{"id": "lost"}])

    lost = force_without(own_cluster, restore_and_write)
    own_cluster.run("restore", "--archive", "archive")
    assert Case(own_cluster, "cases").found(lost) == "conflict"


def test_a_restore_avoids_the_numbers_of_a_cluster_that_was_restored_and_forced(own_cluster, tmp_path):
    with Cluster(tmp_path / "first", nodes=1) as first:
        load(first)
        Case(first, "cases").backup()
    own_cluster.run("restore", "--archive", "archive", "--replicas", "3")
    force_without(own_cluster, lambda: None)
    lost = own_cluster.client().collection("cases").write([{"id": "lost"}])
    with Cluster(tmp_path / "third", nodes=1) as third:
        third.run("restore", "--archive", "archive")
        assert Case(third, "cases").found(lost) == "snapshot_purged"
        assert abs(Case(third, "cases").write("new") - lost) > 10**5


def test_a_force_that_loses_a_finished_split_keeps_the_history(tmp_path, monkeypatch):
    def files(pattern):
        return [path for node in cluster.nodes for path in Path(node["data"]).glob(pattern)]

    monkeypatch.setenv("TIDELINE_SMALL_THRESHOLDS", "true")
    with Cluster(tmp_path / "cluster") as cluster:
        cases, early = load(cluster, shards=2)
        for number in range(30):
            cases.write([{"id": f"more{number}", "text": "price"}], delete=[f"D{number:05}"])
        kept = cases.search(text="price", vector=corpus(1)[1][0])
        log = Path(cluster.nodes[0]["data"], "log")
        assert cluster.client(cluster.urls[0]).collection("cases").ranking().count == 100
        eventually("the parts to go", lambda: not files("parts/*"))
        cluster.stop(0)
        shutil.copytree(log, "old-log")
        cluster.start(0)
        cluster.wait_until_ready()
        cluster.run("collection", "split", "cases", "6")
        cases.write([{"id": f"late{number}"} for number in range(20)])
        eventually("the parents to go", lambda: all("of6" in path.name for path in files("shards/*")))
        cluster.stop(0)
        shutil.rmtree(log)
        shutil.copytree("old-log", log)
        replace_disks(cluster, 1, 2)
        cluster.start(0)
        force_recovery(cluster)
        for client in map(cluster.client, cluster.urls):
            assert [client.rerun(answer.receipt).hits for answer in (early, kept)] == [early.hits, kept.hits]
            assert client.collection("cases").ranking().count == 100
        cluster.run("collection", "split", "cases", "6")
        assert cases.ranking().count == 100


def test_a_backup_after_a_force_keeps_a_hold_that_only_the_archive_has(own_cluster):
    held, busy = Case(own_cluster), Case(own_cluster)
    held.write("a")
    assert held.found() == ["a"]
    own_cluster.stop(0)
    for _ in range(50):
        own_cluster.client().collection(busy.name).write([{"id": "a"}])
    own_cluster.run("hold", held.name, "trial")
    held.backup()
    replace_disks(own_cluster, 1, 2)
    own_cluster.start(0)
    force_recovery(own_cluster)
    own_cluster.spawn("backup", held.name, "--archive", "archive").communicate()
    assert "trial" in newest_record(held.folder).read_text()


def test_a_snapshot_that_a_force_has_lost_stays_refused_after_a_restore(own_cluster):
    cases, _ = load(own_cluster)
    lost = force_without(own_cluster, lambda: cases.write([{"id": "lost"}]))
    own_cluster.run("cluster", "confirm", "holds", "--folder", own_cluster.folder)
    case = Case(own_cluster, "cases")
    case.write("later")
    assert case.found(lost) == "conflict"
    case.backup()
    case.drop_and_restore()
    found = case.found(lost)
    assert isinstance(found, str) or "lost" in found


def test_an_archive_from_before_the_lost_stretch_takes_backups_after_a_force(own_cluster):
    cases, _ = load(own_cluster)
    case = Case(own_cluster, "cases")
    case.backup()
    # The survivor answers only once its log has all that the archive has.
    case.found()
    force_without(own_cluster, lambda: cases.write([{"id": "lost"}]))
    case.backup()
    case.write("later", "afterwards")
    case.backup()
    assert "afterwards" in case.archived_text()


KNOWN_ISSUE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: see README.md")


@pytest.mark.parametrize("purged", ["D00001", pytest.param("in-both", marks=KNOWN_ISSUE)])
def test_a_purge_ends_beside_the_files_of_a_collection_that_the_log_has_lost(tmp_path, monkeypatch, purged):
    def kept(pattern):
        return list(Path(cluster.nodes[3]["data"]).glob(pattern))

    def make_another():
        before = {it.parent for it in kept("shards/*/*.segment")}
        lost = cluster.client().create_collection("lost", shards=1, replicas=4)
        for _ in range(30):
            lost.write([{"id": "in-both"}])
        eventually("a checkpoint", lambda: {it.parent for it in kept("shards/*/*.segment")} - before)
        cluster.stop(3)

    monkeypatch.setenv("TIDELINE_SMALL_THRESHOLDS", "true")
    with Cluster(tmp_path / "cluster", nodes=4) as cluster:
        cases, _ = load(cluster, shards=1, replicas=4)
        cases.write([{"id": "in-both"}])
        eventually("a checkpoint", lambda: kept("shards/*/*.segment"))
        force_without(cluster, make_another)
        cluster.start(3)
        cluster.wait_until_ready()
        cluster.run("cluster", "confirm", "holds", "--folder", cluster.folder)
        case = Case(cluster, "cases")
        case.purge(purged)
        given_up_at = time.monotonic() + (5 if purged == "in-both" else TIMEOUT_S)
        eventually("the erasure", lambda: not case.ok("GET", "")["erasing"] or time.monotonic() > given_up_at)
        assert not case.ok("GET", "")["erasing"] and kept("shards/*/unexplained")


def test_a_lost_purge_and_a_later_hold_are_repeated_in_their_order(own_cluster):
    cases, _ = load(own_cluster)

    def purge_and_hold():
        own_cluster.run("purge", "cases", "D00001", "--yes", "--no-wait")
        own_cluster.run("hold", "cases", "trial")

    force_without(own_cluster, purge_and_hold)
    own_cluster.run("cluster", "confirm", "holds", "--folder", own_cluster.folder)
    purge_and_hold()
    own_cluster.run("cluster", "confirm", "access")
    assert cases.ranking().count == 99
    assert "trial" in own_cluster.refuse("purge", "cases", "D00002", "--yes")
