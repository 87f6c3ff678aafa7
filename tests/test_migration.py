"""Stopped clusters of earlier programs under today's. `scripts/make-cluster-fixture` has packed them."""

import json
import shutil
import subprocess
import tarfile
from pathlib import Path

import pytest

from old_clusters import stopped_cluster, unpack
from support import PROGRAM, ROOT, TIMEOUT_S, Cluster

FIXTURES = ROOT / "crates/cluster/migration/tests/fixtures"
NAMES = sorted(path.name.removesuffix(".tar.gz") for path in FIXTURES.iterdir())
NODES = ["n1", "n2", "n3", "n4"]
CASES = "/v1/collections/cases"


def run(*words, status=0):
    child = subprocess.run([PROGRAM, *words], capture_output=True, text=True, timeout=TIMEOUT_S)
    assert child.returncode == status, child.stdout + child.stderr
    return child.stdout + child.stderr


def old_cluster(name):
    return stopped_cluster(FIXTURES / f"{name}.tar.gz")


def lines(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def contents(folder):
    return {path: path.read_bytes() for path in Path(folder).rglob("*") if path.is_file()}


def check_archive(cluster, replies):
    """Below version 4 a rotation didn't record where older keys ended, so their verdict says ONLY IF."""
    Path("signers.json").write_text(cluster.run("signers"))
    for reply in replies:
        Path("receipt.json").write_text(json.dumps(reply["receipt"]))
        verify = cluster.spawn(
            "verify", "receipt.json", f"--archive={cluster.folder}/archive", "--signers=signers.json"
        )
        verdict = "".join(verify.communicate(timeout=TIMEOUT_S))
        is_retired = reply["receipt"]["snapshot"] == replies[0]["receipt"]["snapshot"]
        assert verify.returncode == 0 or (is_retired and "ONLY IF the receipt's key was still" in verdict), (
            verdict
        )


def check_everything(cluster, may_keep_parts=False):
    """Receipts rerun and verify, acknowledged writes are there, and none is made twice or in part."""
    writes, replies = lines(cluster.folder / "writes.jsonl"), lines(cluster.folder / "replies.jsonl")
    cases = cluster.client().collection("cases")
    found = {hit.id for hit in cases.ranking()}
    for write in writes:
        ids = {document["id"] for document in write["request"]["upsert"]}
        assert ids <= found or not (write["reply"] or ids & found), write
    for url in cluster.urls:
        for reply in replies:
            again = cluster.http.post(f"{url}/v1/rerun", json={"receipt": reply["receipt"]}).json()
            assert again["hits"] == reply["hits"]
    check_archive(cluster, replies)

    before = cases.describe()
    for write in writes:
        again = cluster.http.post(f"{cluster.urls[0]}{CASES}/write", json=write["request"]).json()
        if write["reply"]:
            assert again.items() >= write["reply"].items()
        else:
            was_committed = write["request"]["upsert"][0]["id"] in found
            assert (again["snapshot"] <= before["snapshot"]) == was_committed
    assert cases.ranking().count == 3 * len(writes)
    assert before["holds"] == ["27-cv-1"]
    status = cluster.client().cluster()
    assert all(node["supports_version"] == status["version"] for node in status["nodes"])
    assert not [*cluster.folder.rglob("*.abandoned")]
    assert may_keep_parts or not [*cluster.folder.rglob("*.kept")]


@pytest.mark.parametrize("name", NAMES)
def test_an_old_cluster_comes_up_with_all_that_it_had(name):
    with old_cluster(name) as folder:
        for _ in range(2):
            with Cluster(folder, nodes=4) as cluster:
                check_everything(cluster, may_keep_parts=name.endswith("forced"))


def test_nodes_on_separate_machines_are_migrated_in_three_steps_and_one_may_come_late():
    with old_cluster("bcd56c1-half-upgraded") as folder:
        configs = [f"--config={folder}/{node}/node.toml" for node in NODES]
        before = contents(folder)
        assert "Stop all nodes and run `tideline migrate`" in run("node", configs[0], status=1)
        for node, config in zip(NODES[:3], configs, strict=False):
            run("migrate", "inspect", config, f"--out={node}")
        assert "n3 votes, and is missing" in run("migrate", "plan", "n1", "n2", "--out=plan", status=1)
        assert "before the cluster serves: n4." in run("migrate", "plan", *NODES[:3], "--out=plan")
        assert "left as it is" in run(
            "migrate", "inspect", configs[0], f"--out={folder}/n1/node.toml", status=1
        )
        assert "it is no plan" in run("migrate", "apply", "n1", configs[0], status=1)
        assert contents(folder) == before

        for config in configs[:3]:
            assert "is migrated" in run("migrate", "apply", "plan", config)
        assert "n1 was migrated already" in run("migrate", "apply", "plan", configs[0])
        assert "the folders of n4 are from before" in run("node", configs[3], status=1)
        assert "n4 is migrated" in run("migrate", "apply", "plan", configs[3])
        assert "need no migration" in run("migrate", folder)
        with Cluster(folder, nodes=4) as cluster:
            check_everything(cluster)
            assert "another process uses" in run("migrate", folder, status=1)


def test_a_foreign_folder_is_named_and_nothing_changes_until_it_is_gone():
    with old_cluster("005fbfd-killed-in-writes") as folder:
        unpack(FIXTURES / "bcd56c1-killed-in-writes.tar.gz", "foreign")
        shutil.rmtree(folder / "n2/data")
        shutil.copytree("foreign/n2/data", folder / "n2/data")
        before = contents(folder)
        refusal = "n2: the log is of another cluster than that of n1, n3"
        assert refusal in run("migrate", *(folder / node for node in NODES), status=1)
        assert refusal in run("cluster", "up", "--nodes=4", "--data", folder, status=1)
        assert contents(folder) == before

        shutil.rmtree(folder / "n2/data")
        assert "The folders are migrated" in run("migrate", folder)
        with Cluster(folder, nodes=4) as cluster:
            check_everything(cluster)


@pytest.mark.parametrize("name", ["bcd56c1-killed-before-an-election", "0.6-killed-before-a-command"])
def test_a_node_that_was_killed_in_its_first_moment_is_refused_with_the_cause(name):
    with tarfile.open(ROOT / f"tests/fixtures/{name}.tar.gz") as pack:
        pack.extractall("data", filter="data")
    before = contents("data/log")
    assert "stopped in its first moment" in run("serve", "--data=data", "--listen=127.0.0.1:0", status=1)
    assert contents("data/log") == before
