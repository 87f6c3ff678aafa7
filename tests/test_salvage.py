"""The runbook's steps that get documents out of the nodes when the log has lost their writes."""

import json
import os
import shlex
import shutil
import subprocess
import tarfile
from pathlib import Path

import numpy as np
import pytest

from support import PROGRAM, ROOT, SCHEMA, Cluster, corpus, eventually

ATTRIBUTES = SCHEMA["attributes"] | {"tags": "keywords", "sent": "date", "subject": "text"}


def create(cluster):
    settings = {"dimensions": 8, "metric": "dot", "attributes": ATTRIBUTES}
    return cluster.client().create_collection("cases", shards=2, **settings)


def review(cluster, cases):
    """Makes writes that reach a checkpoint, and then some that stay in parts."""
    records, vectors = corpus(100)
    for record in records[:20]:
        record["text"] = "secret"
    cases.upload(records, vectors)
    cases.write(delete=["D00020"], patch=[{"id": "D00021", "add": {"tags": ["hot"]}}])
    # A purge has every shard saved at once.
    cluster.run("purge", "cases", *(record["id"] for record in records[:20]), "--yes")
    eventually("the erasure", lambda: not cases.describe().get("erasing"))
    cases.write([{"id": "late", "text": "price", "sent": "2001-03-14", "subject": "a; b"}], delete=["D00022"])
    cases.write(patch=[{"id": it, "add": {"tags": ["seen"]}} for it in ("D00021", "late")])
    cases.write([{"id": "D00000", "text": "redacted", "vector": np.ones(8)}])
    return contents(cases)


def contents(collection):
    documents = [collection.document(hit.id) for hit in collection.ranking()]
    return [(it, None if it.vector is None else it.vector.tobytes()) for it in documents]


def files(folders):
    return {path: path.read_bytes() for it in folders for path in Path(it).rglob("*") if path.is_file()}


def salvage(cluster, *indices):
    """Returns the file of documents, and the flags that were proposed for their collection."""
    folders = [cluster.nodes[index]["data"] for index in indices]
    before = files(folders)
    said = cluster.run("salvage", *folders, "-o", "salvaged")
    assert files(folders) == before
    assert not any(b"secret" in content for content in files(["salvaged"]).values())
    [doubts] = Path("salvaged").glob("*.doubts.jsonl")
    assert doubts.read_text() == ""
    [flags] = [line.split("NAME ")[1] for line in said.splitlines() if "collection create" in line]
    return str(doubts).replace(".doubts", ""), shlex.split(flags)


def load(cluster, documents, flags):
    cluster.run("collection", "create", "salvaged", "--metric=dot", *flags)
    cluster.run("import", "salvaged", documents)
    return cluster.client().collection("salvaged")


def force(cluster):
    for url in cluster.urls:
        cluster.spawn("cluster", "force-recovery", "--accept-data-loss", "--url", url).communicate()
    eventually("a leader", lambda: cluster.spawn("collection", "list").wait() == 0)


def test_documents_come_out_of_a_single_node_whose_log_has_lost_its_end(tmp_path):
    with Cluster(tmp_path / "cluster", nodes=1) as cluster:
        cases = create(cluster)
        data = cluster.nodes[0]["data"]
        length = os.path.getsize(data + "/log/journal")
        expected = review(cluster, cases)
        assert "another process uses" in cluster.refuse("salvage", data, "-o", "salvaged")
        cluster.stop(0)
        os.truncate(data + "/log/journal", length)
        cluster.start(0)
        eventually("the refusal", lambda: "none has all the changes" in cluster.run("status"))
        cluster.stop(0)
        salvaged = salvage(cluster, 0)
        cluster.start(0)
        eventually("the refusal", lambda: "none has all the changes" in cluster.run("status"))
        force(cluster)
        assert contents(load(cluster, *salvaged)) == expected


def test_documents_come_out_after_a_forced_recovery_from_logs_that_went_back(own_cluster):
    cases = create(own_cluster)
    for index, node in enumerate(own_cluster.nodes):
        own_cluster.stop(index)
        shutil.copytree(node["data"] + "/log", f"log{index}")
        own_cluster.start(index)
        own_cluster.wait_until_ready()
    expected = review(own_cluster, cases)
    for index in range(3):
        own_cluster.stop(index)
    for index, node in enumerate(own_cluster.nodes):
        shutil.rmtree(node["data"] + "/log")
        shutil.move(f"log{index}", node["data"] + "/log")
        own_cluster.start(index)
    eventually("the refusal", lambda: "none has all the changes" in own_cluster.run("status"))
    force(own_cluster)
    for node in own_cluster.nodes:
        eventually("the report", lambda log=Path(node["log"]): "doesn't explain" in log.read_text())
    for index in range(3):
        own_cluster.stop(index)
    salvaged = salvage(own_cluster, 0, 1, 2)
    for index in range(3):
        own_cluster.start(index)
    assert contents(load(own_cluster, *salvaged)) == expected


def test_commit_notes_stop_a_cluster_whose_logs_and_marks_went_back_and_purges_reach_what_it_keeps(
    own_cluster,
):
    cases = create(own_cluster)
    folders = [own_cluster.folder / f"n{number}" / it for number in (1, 2, 3) for it in ("data/log", "marks")]
    for index in range(3):
        own_cluster.stop(index)
    for place, folder in enumerate(folders):
        shutil.copytree(folder, f"copy{place}")
    for index in range(3):
        own_cluster.start(index)
    own_cluster.wait_until_ready()
    cases.write([{"id": "a", "text": "secret"}, {"id": "b", "text": "price"}])
    for index in range(3):
        own_cluster.stop(index)
    for place, folder in enumerate(folders):
        shutil.rmtree(folder)
        shutil.move(f"copy{place}", folder)
    for index in range(3):
        own_cluster.start(index)
    eventually("the objection", lambda: "that the log has lost" in own_cluster.run("status"))
    logs = [Path(node["log"]) for node in own_cluster.nodes]
    marks = [own_cluster.folder / f"n{number}/marks/seen" for number in (1, 2, 3)]
    eventually("its record", lambda: all(b"objection\xc0" not in mark.read_bytes() for mark in marks))
    for index in range(3):
        own_cluster.stop(index)
    ends = [len(log.read_text()) for log in logs]
    for index in range(3):
        own_cluster.start(index)
    for log, end in zip(logs, ends, strict=True):
        eventually(
            "the refusal", lambda log=log, end=end: "none has all the changes" in log.read_text()[end:]
        )
    force(own_cluster)
    own_cluster.wait_until_ready()
    data = [node["data"] for node in own_cluster.nodes]
    assert any(b"secret" in content for content in files(data).values())
    own_cluster.run("cluster", "confirm", "holds", "--folder", own_cluster.folder)
    own_cluster.run("purge", "cases", "a", "--yes")
    eventually("the erasure", lambda: not cases.describe().get("erasing"))
    for index in range(3):
        own_cluster.stop(index)
    assert not any(b"secret" in content for content in files(data).values())
    own_cluster.run("salvage", *data, "-o", "salvaged")
    [doubts] = Path("salvaged").glob("*.doubts.jsonl")
    documents = Path(str(doubts).replace(".doubts", ""))
    assert [json.loads(line)["id"] for line in documents.read_text().splitlines()] == ["b"]


def test_documents_come_out_of_the_other_node_when_both_logs_are_lost(tmp_path):
    with Cluster(tmp_path / "old", nodes=2) as old:
        expected = review(old, create(old))
        for index in (0, 1):
            old.stop(index)
        old.wipe(0)
        shutil.rmtree(old.folder / "n1/marks")
        shutil.rmtree(old.folder / "n2/data/log")
        for index in (0, 1):
            old.start(index)
        eventually("the refusal", lambda: "none has all the changes" in old.run("status"))
        old.stop(1)
        salvaged = salvage(old, 1)
    with Cluster(tmp_path / "new", nodes=1) as new:
        assert contents(load(new, *salvaged)) == expected


def test_the_folders_of_two_clusters_are_not_mixed(tmp_path):
    folders = []
    for name in ("one", "other"):
        with Cluster(tmp_path / name, nodes=1) as cluster:
            create(cluster).write([{"id": name, "text": name}])
            folders.append(Path(cluster.nodes[0]["data"]))
            # In a cluster's first second, the folder still has nil for its name.
            eventually("the name", lambda: b"cluster\xc0" not in (folders[-1] / "identity").read_bytes())
            cluster.stop(0)
    assert "of another cluster" in cluster.refuse("salvage", *folders, "-o", "salvaged")
    assert not Path("salvaged").exists()


def test_the_second_purge_of_an_id_counts_in_a_folder_whose_parts_say_nothing_of_their_age(cluster):
    """Release 0.5.0 has saved `a`, its purge, and `a` again. The second purge is only in a part."""
    with tarfile.open(ROOT / "tests/fixtures/0.5-killed-after-a-second-purge.tar.gz") as pack:
        pack.extractall(filter="data")
    cluster.run("salvage", "data", "-o", "salvaged")
    assert json.loads(Path("salvaged/8.jsonl").read_text())["text"] == "harmless"
    assert json.loads(Path("salvaged/8.doubts.jsonl").read_text()) == {"id": "a", "doubt": "purged"}


def short_vectors(cluster, metric):
    """Scaling a vector of four dimensions a second time changes about one in a hundred."""
    cases = cluster.client().create_collection("cases", shards=2, dimensions=4, metric=metric)
    vectors = np.random.default_rng(1).normal(size=(1500, 4))
    if metric == "dot":
        vectors /= np.linalg.norm(vectors, axis=1, keepdims=True)
    cases.write([{"id": f"v{n}", "text": "bid", "vector": it} for n, it in enumerate(vectors[:500])])
    passages = [{"start": 0, "end": 3, "vector": it} for it in vectors[500:]]
    cases.write([{"id": "long", "text": "bid", "passages": passages}])


def vectors_of(cluster, name):
    cluster.run("export", name, "--with-vectors", "-o", f"{name}.jsonl")
    lines = map(json.loads, Path(f"{name}.jsonl").read_text().splitlines())
    return {it["id"]: it.get("vector") or it["passages"] for it in lines}


@pytest.mark.parametrize("metric", ["cosine", "dot"])
def test_salvaged_vectors_come_back_bit_for_bit(tmp_path, metric):
    with Cluster(tmp_path / "cluster", nodes=1) as cluster:
        short_vectors(cluster, metric)
        cluster.stop(0)
        documents, flags = salvage(cluster, 0)
        cluster.start(0)
        cluster.wait_until_ready()
        cluster.run("collection", "create", "salvaged", "--metric", metric, *flags)
        cluster.run("import", "salvaged", documents)
        assert vectors_of(cluster, "salvaged") == vectors_of(cluster, "cases")


def test_exported_vectors_come_back_bit_for_bit_under_cosine(tmp_path):
    with Cluster(tmp_path / "cluster", nodes=1) as cluster:
        short_vectors(cluster, "cosine")
        exported = vectors_of(cluster, "cases")
        cluster.run("collection", "create", "copy", "--dimensions", "4")
        cluster.run("import", "copy", "cases.jsonl")
        assert vectors_of(cluster, "copy") == exported


def test_a_salvage_that_is_cut_short_leaves_no_file_that_looks_whole(tmp_path):
    with Cluster(tmp_path / "cluster", nodes=1) as cluster:
        create(cluster).upload(*corpus(100))
    command = [PROGRAM, "salvage", cluster.nodes[0]["data"], "-o", "saved"]
    assert subprocess.run(["sh", "-c", 'ulimit -c 0; ulimit -f 4; exec "$@"', "sh", *command]).returncode != 0
    assert {file.suffix for file in Path("saved").iterdir()} == {".partial"}


def test_a_long_document_with_odd_attribute_names_can_be_imported_again(tmp_path):
    names = ["-first", "Smith, John", r"a\,b", "c:date,d", "it's"]
    vectors = np.random.default_rng(1).normal(size=(200, 64))
    passages = [{"start": 0, "end": 3, "vector": it} for it in vectors]
    with Cluster(tmp_path / "cluster", nodes=1) as cluster:
        settings = {"dimensions": 64, "metric": "dot", "attributes": dict.fromkeys(names, "keyword")}
        cases = cluster.client().create_collection("cases", **settings)
        cases.write([{"id": "long", "text": "bid", "passages": passages} | dict.fromkeys(names, "x")])
        cluster.stop(0)
        documents, flags = salvage(cluster, 0)
        # A line may be no longer than a request, so it must spell its vectors as tightly as one can.
        assert os.path.getsize(documents) < 7 * vectors.size
        cluster.start(0)
        assert load(cluster, documents, flags).document("long").attributes == dict.fromkeys(names, "x")


@pytest.fixture
def keeping(tmp_path):
    """A cluster whose drained node n4 has a quarantined file, and that file."""
    with Cluster(tmp_path / "cluster", nodes=4) as cluster:
        cluster.client().create_collection("cases", shards=4).write([{"id": id} for id in "abcdefghijkl"])
        cluster.stop(3)
        parts = Path(cluster.nodes[3]["data"]) / "parts"
        shutil.copy(max(parts.glob("0*")), kept := parts / f"{99:016}.kept")
        cluster.start(3)
        cluster.run("cluster", "drain", "n4")
        eventually("the report", lambda: "doesn't explain" in Path(cluster.nodes[3]["log"]).read_text())
        # The purge ends only once the node has told the log of its files.
        cluster.run("purge", "cases", "a", "--yes")
        eventually("the erasure", lambda: not cluster.client().collection("cases").describe().get("erasing"))
        yield cluster, kept


def test_a_running_node_is_not_removed_while_it_keeps_quarantined_files(keeping):
    cluster, kept = keeping
    assert "quarantined" in cluster.refuse("cluster", "remove", "n4")
    kept.unlink()
    eventually("the removal", lambda: cluster.spawn("cluster", "remove", "n4").wait() == 0)


def test_a_node_that_is_down_is_not_removed_while_it_keeps_quarantined_files(keeping):
    cluster, kept = keeping
    cluster.stop(3)
    nodes = lambda: json.loads(cluster.run("status", "--json"))["nodes"]  # noqa: E731
    eventually("its silence", lambda: not any(it["name"] == "n4" and it["alive"] for it in nodes()))
    assert "--disk-is-gone" in cluster.refuse("cluster", "remove", "n4") and kept.exists()
    cluster.run("cluster", "remove", "n4", "--disk-is-gone")


def test_a_force_ends_or_is_refused_if_only_a_former_voter_has_a_log(tmp_path):
    """The drained leader's log may end just before it lost its vote. Then it can still be elected."""
    with Cluster(tmp_path / "cluster", nodes=4) as cluster:
        drained = json.loads(cluster.run("status", "--json"))["leader"]
        cluster.run("cluster", "drain", drained)
        for index in range(4):
            cluster.stop(index)
        for index, node in enumerate(cluster.nodes):
            if node["name"] != drained:
                shutil.rmtree(node["data"] + "/log")
            cluster.start(index)
        url = next(node["url"] for node in cluster.nodes if node["name"] != drained)
        eventually("all to answer", lambda: "[1, 2, 3, 4] answer" in cluster.http.get(f"{url}/readyz").text)
        if "no voter has a log" in cluster.http.get(f"{url}/readyz").text:
            said = cluster.refuse("cluster", "force-recovery", "--accept-data-loss", "--url", url)
            assert "no voter has a log" in said
        else:
            force(cluster)
