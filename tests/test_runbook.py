"""The steps of `docs/guides/runbook.md`, and the drain that an upgrade relies on."""

import http.client
import json
import os
import shutil
import signal
from pathlib import Path

import pytest

import tideline
from support import SCHEMA, TIMEOUT_S, Cluster, Proxy, corpus, eventually, requests_that_must_not_fail


def load(cluster, name="cases", **settings):
    """A collection of 100 documents, and an answer whose receipt must outlive the repair."""
    collection = cluster.client().create_collection(name, **SCHEMA, **settings)
    collection.upload(*corpus(100))
    return collection, collection.search(text="price")


def replace_disks(cluster, *indices):
    for index in indices:
        cluster.stop(index)
    for index in indices:
        cluster.wipe(index)
        os.makedirs(cluster.nodes[index]["data"] + "/lost+found")
    for index in indices:
        cluster.start(index)


def force_recovery(cluster):
    eventually("the wait", lambda: "2 of them with an empty or damaged log" in cluster.run("status"))
    assert "--accept-data-loss" in cluster.refuse("cluster", "force-recovery")
    for url in cluster.urls[:3]:
        _, said = cluster.spawn("cluster", "force-recovery", "--accept-data-loss", "--url", url).communicate()
        assert said == "" or "needs no force" in said
    cluster.wait_until_ready(0, 1, 2)


def test_a_machine_that_is_gone_for_good(tmp_path):
    # With small thresholds a silent node is replaced after 10 s, which would hide a drain that does nothing.
    with Cluster(tmp_path / "cluster", nodes=4) as cluster:
        cases, answer = load(cluster)
        cluster.stop(0)
        cases.write([{"id": "once there is a leader again"}])
        cluster.run("cluster", "drain", "n1")
        cluster.run("cluster", "remove", "n1")
        status = json.loads(cluster.run("status", "--json"))
        assert [node["name"] for node in status["nodes"]] == ["n2", "n3", "n4"]
        assert all(len(shard["replicas"]) == 3 for shard in status["shards"])
        assert cases.ranking().count == 101
        assert cluster.client().rerun(answer.receipt).hits == answer.hits


def test_a_drain_ends_only_when_the_vote_has_moved(tmp_path):
    withheld = 3

    def hold_back_the_news(path, _, answer):
        nonlocal withheld
        if path == "/v1/cluster" and withheld and not answer["nodes"][2]["voter"]:
            answer["nodes"][2]["voter"], answer["nodes"][3]["voter"] = True, False
            withheld -= 1
        return answer

    with Cluster(tmp_path / "cluster", nodes=4) as cluster, Proxy(cluster, hold_back_the_news) as proxy:
        cluster.run("cluster", "drain", "n3", "--url", proxy.url)
        assert withheld == 0
        # No node could take one of the three votes that are left, so this drain doesn't wait.
        cluster.run("cluster", "drain", "n2")
        status = json.loads(cluster.run("status", "--json"))
        assert [node["name"] for node in status["nodes"] if node["voter"]] == ["n1", "n2", "n4"]


def test_a_lost_disk(own_cluster):
    cases, answer = load(own_cluster)
    own_cluster.stop(1)
    eventually("the status to show it", lambda: "silent" in own_cluster.run("status"))
    cases.write([{"id": "meanwhile"}])
    own_cluster.wipe(1)
    shutil.rmtree(own_cluster.folder / "n2/marks")
    own_cluster.start(1)
    own_cluster.wait_until_ready()
    own_cluster.stop(0)
    assert own_cluster.client().rerun(answer.receipt).hits == answer.hits
    assert cases.ranking().count == 101


def test_a_cluster_of_two_outlasts_either_machine(tmp_path):
    with Cluster(tmp_path / "cluster", nodes=2) as cluster:
        cases, answer = load(cluster)
        for index in (0, 1):
            cases.write([{"id": f"just before {index}"}])
            cluster.stop(index)
            cluster.wipe(index)
            shutil.rmtree(cluster.folder / f"n{index + 1}/marks")
            cluster.start(index)
            cluster.wait_until_ready()
        assert cluster.client().rerun(answer.receipt).hits == answer.hits
        assert cases.ranking().count == 102


def test_a_majority_that_comes_back_needs_no_operator(own_cluster):
    cases, answer = load(own_cluster)
    for index in (1, 2):
        own_cluster.stop(index)
    assert own_cluster.run("status").count("silent") == 2
    with pytest.raises(tideline.NoQuorum):
        own_cluster.client(retry_for_s=0).collection("cases").search()
    for index in (1, 2):
        own_cluster.start(index)
    assert own_cluster.client().rerun(answer.receipt).hits == answer.hits


def test_one_command_goes_on_without_a_voter_and_another_node(tmp_path):
    with Cluster(tmp_path / "cluster", nodes=7) as cluster:
        cases, answer = load(cluster, replicas=5)
        for index in range(7):
            cluster.stop(index)
        for index in (0, 1, 2, 3, 5):
            cluster.start(index)
        eventually(
            "the wait", lambda: "nodes [5, 7] to answer" in cluster.run("status", "--url", cluster.urls[5])
        )
        assert "nodes [5, 7] are absent" in cluster.refuse("cluster", "go-on-without", "7")
        cluster.run("cluster", "go-on-without", "n5", "7", "--url", cluster.urls[5])
        cluster.wait_until_ready(0, 1, 2, 3, 5)
        assert cluster.client().rerun(answer.receipt).hits == answer.hits
        for index in (4, 6):
            cluster.start(index)
        cluster.wait_until_ready()
        assert cases.ranking().count == 100


def test_two_of_three_voters_do_not_go_on_unless_a_loss_is_accepted(own_cluster):
    for index in range(3):
        own_cluster.stop(index)
    for index in range(2):
        own_cluster.start(index)
    eventually("the wait", lambda: "nodes [1, 2] answer" in own_cluster.run("status"))
    assert "only a forced recovery" in own_cluster.refuse("cluster", "go-on-without", "3")


def test_a_pause_of_repairs_ends_when_told_or_by_itself(own_cluster):
    assert "a week" in own_cluster.refuse("cluster", "pause-repairs", "8d")
    own_cluster.run("cluster", "pause-repairs", "2h")
    eventually("the pause", lambda: "Repairs are paused for another" in own_cluster.run("status"))
    for command in (["resume-repairs"], ["pause-repairs", "2s"]):
        own_cluster.run("cluster", *command)
        eventually("its end", lambda: "Repairs are paused" not in own_cluster.run("status"))


def test_status_sums_up_many_collections(own_cluster):
    client = own_cluster.client()
    for number in range(105):
        client.create_collection(f"matter-{number}", shards=1)
    eventually("the summary", lambda: "Collections: 105. Shards: 105" in own_cluster.run("status"))
    assert "and 85 more" in own_cluster.run("status")
    assert own_cluster.run("status", "--all").count("matter-") == 105


def test_a_node_that_is_missing_after_a_power_cut(tmp_path):
    with Cluster(tmp_path / "cluster", nodes=4) as cluster:
        cases, answer = load(cluster)
        for index in range(4):
            cluster.stop(index)
        for index in range(3):
            cluster.start(index)
        eventually("the wait", lambda: "nodes [4] to answer" in cluster.run("status"))
        for url in cluster.urls[:3]:
            cluster.spawn("cluster", "force-recovery", "--accept-data-loss", "--url", url).communicate()
        cluster.wait_until_ready(0, 1, 2)
        assert cluster.client().rerun(answer.receipt).hits == answer.hits
        cluster.start(3)
        cluster.wait_until_ready()
        assert cases.ranking().count == 100


def test_a_lost_majority_and_what_forcing_loses(own_cluster):
    cases, kept = load(own_cluster)
    own_cluster.run("key", "create", "leaver", "--role=read")
    # The other two voters are a majority, so the answer can come before this one has saved the key.
    journal = Path(own_cluster.nodes[0]["data"], "log/journal")
    eventually("the first voter to save the key", lambda: b"leaver" in journal.read_bytes())
    own_cluster.stop(0)
    cases.write([{"id": "late"}], idempotency_key="late")
    lost = cases.search(text="price")
    own_cluster.run("key", "revoke", "leaver")
    own_cluster.run("backup", "--archive=archive")
    replace_disks(own_cluster, 1, 2)
    own_cluster.start(0)
    force_recovery(own_cluster)

    assert own_cluster.client().rerun(kept.receipt).hits == kept.hits
    assert cases.ranking().count == 100
    assert "leaver" in own_cluster.run("key", "list")
    cases.write([{"id": "late"}], idempotency_key="late")
    assert cases.ranking().count == 101
    with pytest.raises(tideline.Conflict, match="another history"):
        own_cluster.client().rerun(lost.receipt)
    own_cluster.refuse("backup", "--archive=archive")
    Path("receipt.json").write_text(json.dumps(lost.receipt))
    Path("signers.json").write_text(own_cluster.run("signers"))
    own_cluster.run("verify", "receipt.json", "--archive=archive", "--signers=signers.json")


def test_a_follower_that_runs_through_a_forced_recovery_ends_itself(tmp_path):
    with Cluster(tmp_path / "cluster", nodes=4) as cluster:
        cases, kept = load(cluster, replicas=4)
        cluster.stop(0)
        cases.write([{"id": "late"}])
        assert cluster.client(cluster.urls[3]).collection("cases").ranking().count == 101
        replace_disks(cluster, 1, 2)
        cluster.start(0)
        force_recovery(cluster)
        eventually("the follower to end", lambda: not os.path.exists(f"/proc/{cluster.nodes[3]['pid']}"))
        cluster.start(3)
        cluster.wait_until_ready()
        cases.write([{"id": "another"}])
        for client in map(cluster.client, cluster.urls):
            assert [hit.id for hit in client.collection("cases").ranking()][100:] == ["another"]
            assert client.rerun(kept.receipt).hits == kept.hits


def test_the_last_replica_is_rebuilt_if_it_has_saved_writes_that_the_forced_log_lacks(own_cluster):
    data = Path(own_cluster.nodes[0]["data"])
    cases, _ = load(own_cluster)
    own_cluster.run("purge", "cases", "D00007", "--yes")
    kept = cases.search(text="price", vector=corpus(1)[1][0])
    eventually("the parts to go", lambda: not list(data.glob("parts/*")))
    own_cluster.stop(0)
    shutil.copytree(data / "log", "old-log")
    own_cluster.start(0)
    own_cluster.wait_until_ready()
    cases.write([{"id": f"late{number}"} for number in range(20)])
    # A purge has every shard saved at once.
    own_cluster.run("purge", "cases", *(f"absent{number}" for number in range(20)), "--yes")
    eventually("the parts to go", lambda: not list(data.glob("parts/*")))
    own_cluster.stop(0)
    shutil.rmtree(data / "log")
    shutil.copytree("old-log", data / "log")
    replace_disks(own_cluster, 1, 2)
    own_cluster.start(0)
    force_recovery(own_cluster)
    assert list(data.glob("shards/*.kept"))
    for client in map(own_cluster.client, own_cluster.urls):
        assert client.rerun(kept.receipt).hits == kept.hits
        assert client.collection("cases").ranking().count == 99


def test_a_shard_that_moved_in_the_lost_stretch_comes_back_from_where_it_is_kept(tmp_path):
    def files(index, pattern):
        return list(Path(cluster.nodes[index]["data"]).glob(pattern))

    with Cluster(tmp_path / "cluster", nodes=4) as cluster:
        cluster.run("cluster", "drain", "n4")
        cases, _ = load(cluster, shards=4, replicas=1)
        # A purge has every shard saved at once, so that no part is left from which it could be rebuilt.
        cluster.run("purge", "cases", *(f"D{number:05}" for number in range(20)), "--yes")
        eventually("the parts to go", lambda: not any(files(index, "parts/*") for index in range(3)))
        answer = cases.search(text="price")
        survivor, other, source = sorted(range(3), key=lambda index: len(files(index, "shards/*")))
        cluster.stop(survivor)
        cluster.run("cluster", "drain", "n4", "--cancel")
        eventually("the move", lambda: len(files(source, "shards/*")) == 1)
        for index in (3, other, source):
            cluster.stop(index)
        for index in (other, source):
            shutil.rmtree(files(index, "log")[0])
        for index in range(3):
            cluster.start(index)
        eventually("the wait", lambda: "2 of them with an empty or damaged log" in cluster.run("status"))
        for url in cluster.urls[:3]:
            cluster.spawn("cluster", "force-recovery", "--accept-data-loss", "--url", url).communicate()
        eventually("the loss", lambda: "lost: " in cluster.run("status"))
        cluster.start(3)
        [mark] = eventually("the mark", lambda: files(3, "shards/*/unexplained"))

        cluster.stop(source)
        own = Path(cluster.nodes[source]["data"], "shards", mark.parent.name)
        shutil.rmtree(own, ignore_errors=True)
        shutil.copytree(mark.parent, own)
        cluster.start(source)
        cluster.wait_until_ready()
        assert cluster.client().rerun(answer.receipt).hits == answer.hits
        assert cases.ranking().count == 80


def test_every_copy_of_a_write_is_lost(own_cluster):
    cases, kept = load(own_cluster, replicas=1)
    others, _ = load(own_cluster, "others")
    own_cluster.run("hold", "cases", "trial")
    own_cluster.run("backup", "--archive=archive")
    cases.write([{"id": "late"}])
    lost = cases.search(text="price")
    replace_disks(own_cluster, 1)
    eventually("the status to show it", lambda: "lost: " in own_cluster.run("status"))
    assert "tideline_replicas_lost 0" not in own_cluster.http.get(own_cluster.urls[1] + "/metrics").text
    with pytest.raises(tideline.CorruptData):
        cases.search()
    assert others.ranking().count == 100

    Path("receipt.json").write_text(json.dumps(kept.receipt))
    Path("signers.json").write_text(own_cluster.run("signers"))
    own_cluster.run("verify", "receipt.json", "--archive=archive", "--signers=signers.json")
    own_cluster.run("hold", "cases", "trial", "--release")
    own_cluster.run("collection", "drop", "cases", "--yes")
    own_cluster.run("restore", "cases", "--archive=archive")
    own_cluster.wait_until_ready()
    assert own_cluster.client().rerun(kept.receipt).hits == kept.hits
    assert cases.ranking().count == 100
    cases.write([{"id": "late"}])
    with pytest.raises(tideline.SnapshotPurged):
        own_cluster.client().rerun(lost.receipt)


def test_a_restore_into_a_new_cluster(tmp_path):
    with Cluster(tmp_path / "old") as old:
        _, answer = load(old)
        old.run("backup", "--archive=archive")
        Path("signers.json").write_text(old.run("signers"))
    Path("receipt.json").write_text(json.dumps(answer.receipt))
    with Cluster(tmp_path / "new", nodes=1) as new:
        new.run("verify", "receipt.json", "--archive=archive", "--signers=signers.json")
        new.run("restore", "--archive=archive", "--shards=7")
        assert [hit["id"] for hit in json.loads(new.run("rerun", "receipt.json"))["hits"]] == [
            it.id for it in answer
        ]
        assert new.client().collection("cases").write([{"id": "next"}]) > answer.snapshot


def test_an_upgrade_one_node_at_a_time_fails_no_request(own_cluster):
    cases, answer = load(own_cluster)
    with requests_that_must_not_fail(cases, answer):
        for index in range(3):
            own_cluster.stop(index, signal.SIGTERM)
            own_cluster.start(index)
            own_cluster.wait_until_ready()


def test_on_sigterm_a_node_closes_its_port_and_finishes_what_it_has_begun(own_cluster):
    cases, _ = load(own_cluster)
    own_cluster.stop(0)
    node = own_cluster.start(0)
    own_cluster.wait_until_ready()
    address, begun = own_cluster.urls[0].split("//")[1], []
    for verb, body in [("write", b'{"upsert": [{"id": "last"}]}'), ("search", b'{"count": true}')]:
        connection = http.client.HTTPSConnection(address, context=own_cluster.trust, timeout=TIMEOUT_S)
        headers = {"Authorization": f"Bearer {own_cluster.key}", "Content-Length": str(len(body))}
        connection.request("POST", f"/v1/collections/cases/{verb}", body[:5], headers)
        begun.append((connection, body[5:]))
    metrics = own_cluster.urls[0] + "/metrics"
    eventually("both to arrive", lambda: "requests_in_flight 3" in own_cluster.http.get(metrics).text)

    node.terminate()
    eventually("the port to close", lambda: not own_cluster.answers(0, "/livez"))
    assert node.poll() is None
    for connection, rest in begun:
        connection.send(rest)
        response = connection.getresponse()
        answer = json.load(response)
        assert response.status == 200, answer
    assert answer["count"] == 101
    assert node.wait(TIMEOUT_S) == 0
    assert cases.ranking().count == 101
