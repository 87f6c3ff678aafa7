"""Nodes of the previous version and of this one in one cluster, as in the guide's rolling upgrade."""

import hashlib
import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

import tideline
from old_clusters import upgraded
from support import PROGRAM, SCHEMA, TIMEOUT_S, Cluster, corpus, eventually, requests_that_must_not_fail
from test_archives import Case
from test_disclose import REQUESTS, Firm, assert_verdict
from test_late_requests import connect
from zones import ZonedCluster

#: The cluster's version under the previous release, and under this one.
OLD_VERSION, NEW_VERSION = 7, 8
UNREADABLE = "a later version of Tideline wrote it"


def status(cluster, index=0):
    return cluster.http.get(cluster.urls[index] + "/v1/cluster").json()


def fill(collection, size):
    """Like `upload`, but with the one kind of write that every program has."""
    records, vectors = corpus(size)
    collection.write([record | {"vector": vector} for record, vector in zip(records, vectors, strict=True)])


def install(cluster, index, program):
    cluster.install(index, program)
    cluster.wait_until_ready()


def searches(cases):
    """One of each kind, so that every message of a search crosses between the programs."""
    vector = [1, -2, 3, 0, 1, 0, 0, 2]
    return [
        cases.search(text="price fixing", count=True),
        cases.search(vector=vector, k=50, filter={"eq": {"custodian": "c1"}}),
        cases.search(text="bid", vector=vector, include=["text", "attributes"]),
        cases.search(filter={"match": "bid W/2 rig*"}, sort={"by": "date"}, facets={"custodian": {"top": 2}}),
        cases.search(text="gas", filter={"related": {"by": "custodian", "to": {"eq": {"privileged": True}}}}),
    ]


def test_an_upgrade_and_a_rollback_one_node_at_a_time_fail_no_request(previous, tmp_path):
    with Cluster(tmp_path / "cluster", program=previous) as cluster:
        cases = cluster.client().create_collection("cases", **SCHEMA)
        fill(cases, 100)
        # No node has all of its shards, so its searches need nodes of both programs.
        spread = cluster.client().create_collection("spread", replicas=1, **SCHEMA)
        fill(spread, 300)
        answers = searches(spread)

        def check_answers():
            for client in map(cluster.client, cluster.urls):
                again = searches(client.collection("spread"))
                assert [it.hits for it in again] == [it.hits for it in answers]
                assert [client.rerun(it.receipt).hits for it in again + answers] == 2 * [
                    it.hits for it in answers
                ]

        with requests_that_must_not_fail(cases, cases.search(text="price")):
            for index, waiting in [(0, "n2, n3"), (1, "n3")]:
                install(cluster, index, PROGRAM)
                check_answers()
                assert f"Still to be upgraded to version {NEW_VERSION}: {waiting}\n" in cluster.run(
                    "status", "--url", cluster.urls[index]
                )
                newer = cluster.client(cluster.urls[index]).collection("cases")
                check_passages_groups_and_conditions(newer)

            # Until the last node is upgraded, nothing that the others do closes the way back.
            before_patch = cases.describe()["snapshot"]
            cases.patch(filter={"eq": {"custodian": "c0"}}, set={"privileged": True})
            spread.raise_replicas(1)
            with pytest.raises(tideline.InvalidRequest):
                spread.raise_replicas(4)
            assert status(cluster)["version"] == OLD_VERSION
            for program in [previous, PROGRAM]:
                for index in range(2):
                    install(cluster, index, program)
                check_answers()

            cluster.run("collection", "raise-replicas", "spread", 3)
            eventually(
                "the replicas", lambda: all(len(it["replicas"]) == 3 for it in status(cluster)["shards"])
            )
            assert status(cluster)["version"] == OLD_VERSION
            install(cluster, 2, PROGRAM)
            assert status(cluster, 2)["version"] == NEW_VERSION
            # A condition also sees the writes that the old version made.
            cases.write(patch=[{"id": "D00001", "unset": ["date"]}], if_unchanged_since=before_patch)
            with pytest.raises(tideline.Conflict, match="D00003"):
                cases.write(patch=[{"id": "D00003", "unset": ["date"]}], if_unchanged_since=before_patch)
            check_answers()

        cluster.stop(0)
        assert [it.hits for it in searches(spread)] == [it.hits for it in answers]


def test_data_archives_and_receipts_outlast_going_back_and_the_upgrade(previous, tmp_path):
    shown = [{"include": ["excerpt", "passage"]}, {"include": ["vector"]}]

    def check_receipts():
        for answer in answers:
            again = cluster.client(cluster.urls[0]).rerun(answer.receipt)
            assert [(it.id, it.score_bits) for it in again] == [(it.id, it.score_bits) for it in answer]

    with Cluster(tmp_path / "cluster", program=previous) as cluster:
        cases = cluster.client().create_collection("cases", **SCHEMA)
        fill(cases, 100)
        answers = searches(cases)
        backup = [previous, "backup", "--archive=archive"]
        subprocess.run(backup, env=os.environ | cluster.env, check=True, timeout=TIMEOUT_S)
        shutil.copytree("archive", "old")
        with requests_that_must_not_fail(cases, cases.search(text="price")):
            for index in range(2):
                install(cluster, index, PROGRAM)
            newer = cluster.client(cluster.urls[0]).collection("cases")
            answers += searches(newer) + [newer.search(text="bid", vector=[1] * 8, **it) for it in shown]
            route = f"{cluster.urls[0]}/v1/collections/cases/search"
            packed = {"text": "bid", "include": ["vector"], "vector_encoding": "base64"}
            Path("answer.json").write_text(cluster.http.post(route, json=packed).text)
            chosen = cluster.http.post(route, json={"text": "bid", "attributes": ["custodian"]})
            assert chosen.is_success, chosen.text
            for index in range(2):
                install(cluster, index, previous)
            assert status(cluster)["version"] == OLD_VERSION
            check_receipts()
            for index in range(3):
                install(cluster, index, PROGRAM)
            eventually("the new version", lambda: status(cluster)["version"] == NEW_VERSION)
        check_receipts()
        cluster.run("backup", "--archive=archive")
        Path("signers.json").write_text(cluster.run("signers"))
        cluster.run("verify", "answer.json", "--archive=archive", "--signers=signers.json")
        for answer, archive in [(answers[0], "old"), (answers[0], "archive"), (answers[-1], "archive")]:
            Path("receipt.json").write_text(json.dumps(answer.receipt))
            cluster.run("verify", "receipt.json", f"--archive={archive}", "--signers=signers.json")
    with Cluster(tmp_path / "restored", nodes=1) as cluster:
        cluster.run("restore", "--archive=old", "--signers=signers.json")
        del answers[5:]
        check_receipts()


def check_passages_groups_and_conditions(cases):
    """What needed a newer cluster in earlier upgrades works all through this one."""
    vector, before = [1] * SCHEMA["dimensions"], cases.describe()["snapshot"]
    similar, new = {"similar": {"vector": vector, "gte": 0.999}}, {"range": {"_written": {"gt": before}}}
    passages = [{"start": 0, "end": 4, "vector": vector}]
    cases.write([{"id": "long", "text": "rare", "passages": passages}], if_unchanged_since=before)
    assert cases.search(vector=vector, include=["passage"]).hits[0].passage is not None
    assert len(cases.search(text="price", collapse="custodian").hits) == 3
    assert [hit.id for hit in cases.search(text="price rare", filter=new)] == ["long"]
    assert [hit.id for hit in cases.search_all([{"filter": similar}])[0]] == ["long"]
    assert cases.terms(["price", "rare"], filter=new).total.hits == 1
    assert cases.patch(similar, set={"privileged": True}).count == 1
    with pytest.raises(tideline.Conflict, match="long"):
        cases.write(delete=["long"], if_unchanged_since=before)
    cases.write(delete=["long"])


def test_the_archive_from_before_an_upgrade_is_a_way_back_for_a_collection_that_was_made_again(
    previous, tmp_path
):
    def run_previous(cluster, *words):
        subprocess.run([previous, *words], env=os.environ | cluster.env, check=True, timeout=TIMEOUT_S)

    with Cluster(tmp_path / "upgraded", program=previous) as cluster:
        fill(cluster.client().create_collection("cases", **SCHEMA), 10)
        cluster.run("collection", "drop", "cases", "--yes")
        cases = cluster.client().create_collection("cases", **SCHEMA)
        fill(cases, 100)
        before = cases.search(text="price")
        run_previous(cluster, "backup", "--archive=before-the-upgrade")
        for index in range(3):
            install(cluster, index, PROGRAM)
        eventually("the new version", lambda: status(cluster)["version"] == NEW_VERSION)
        cases.write([{"id": "late"}])
        Path("receipt.json").write_text(json.dumps(cases.search(text="price").receipt))
        cluster.run("backup", "--archive=archive")
        Path("signers.json").write_text(cluster.run("signers"))
    with Cluster(tmp_path / "back", nodes=1, program=previous) as cluster:
        run_previous(cluster, "restore", "--archive=before-the-upgrade")
        assert cluster.client().rerun(before.receipt).hits == before.hits
        cluster.run("verify", "receipt.json", "--archive=archive", "--signers=signers.json")


def digests_of_files(node):
    files = (path for path in Path(node["data"]).rglob("*") if path.is_file())
    return {path: hashlib.sha256(path.read_bytes()).hexdigest() for path in files}


@pytest.mark.parametrize("disk", ["kept", "compacted", "empty"])
def test_the_old_program_is_refused_by_name_after_the_version_has_risen(
    previous, disk, tmp_path, monkeypatch
):
    monkeypatch.setenv("TIDELINE_SMALL_THRESHOLDS", json.dumps(disk == "compacted"))
    with Cluster(tmp_path / "cluster") as cluster:
        cases = cluster.client().create_collection("cases", replicas=2, **SCHEMA)
        fill(cases, 100)
        answer = cases.search(text="price")
        cases.raise_replicas(3)
        eventually("the replicas", lambda: all(len(it["replicas"]) == 3 for it in status(cluster)["shards"]))
        assert status(cluster)["version"] == NEW_VERSION
        # With small thresholds, these push the new commands out of the log and into its snapshot.
        for number in range(200):
            cases.write([{"id": f"later-{number}"}])

        node = cluster.nodes[2]
        cluster.stop(2)
        if disk == "empty":
            cluster.wipe(2)
            os.mkdir(node["data"])
        files = digests_of_files(node)
        node["command"][0] = previous
        cluster.start(2)
        log = Path(node["log"])
        # That program calls no peer if its journal has a new command. A compacted one may have none.
        by_peers = "the caller supports versions 6-7, and the node it called 8-8"
        refusals = {"kept": [UNREADABLE], "compacted": [UNREADABLE, by_peers], "empty": [by_peers]}[disk]
        eventually("the refusal", lambda: any(it in log.read_text() for it in refusals))
        cases.write([{"id": "meanwhile"}])
        assert not cluster.answers(2, "/readyz")
        assert digests_of_files(node).items() >= files.items()

        install(cluster, 2, PROGRAM)
        cluster.stop(0)
        assert cluster.client(cluster.urls[2]).rerun(answer.receipt).hits == answer.hits
        assert cases.ranking().count == 301


def test_the_old_program_changes_no_file_of_a_lone_node_although_it_knows_every_command(previous, tmp_path):
    # It has no keys, since the log would record a root key by a command that the old program doesn't know.
    with ZonedCluster(tmp_path / "cluster", "a") as cluster:
        cluster.start_zones("a")
        client = tideline.Client(cluster.urls)
        cases = client.create_collection("cases", token_rule=2, **SCHEMA)
        fill(cases, 30)
        answer = cases.search(text="price")
        cluster.stop(0)
        node, log = cluster.nodes[0] | {"data": tmp_path / "cluster/n1/data"}, tmp_path / "old.log"
        files = digests_of_files(node)
        with (
            log.open("w") as stderr,
            subprocess.Popen([previous, *node["command"][1:]], stderr=stderr) as old,
        ):
            try:
                eventually("the refusal", lambda: UNREADABLE in log.read_text())
            finally:
                old.kill()
        assert files and digests_of_files(node).items() >= files.items()
        cluster.start(0)
        assert client.rerun(answer.receipt).hits == answer.hits


def test_the_lab_upgrades_from_a_program_of_the_same_cluster_version(tmp_path):
    twin = tmp_path / "tideline"
    twin.write_text(f'#!/bin/sh\nexec "{PROGRAM}" "$@"\n')
    twin.chmod(0o755)
    command = [PROGRAM, "chaos", "run", "--upgrade-from", twin, "--seed=3", "--seconds=10", "--rate=40"]
    run = subprocess.run(command, capture_output=True, text=True)
    assert run.returncode == 0 and "all nodes are upgraded" in run.stdout, run.stdout + run.stderr


def test_an_upgrade_amid_faults_keeps_the_promises(previous):
    command = [PROGRAM, "chaos", "run", "--upgrade-from", previous, "--seed=3", "--seconds=30", "--rate=40"]
    run = subprocess.run(command, capture_output=True, text=True)
    assert run.returncode == 0, run.stdout + run.stderr


def test_upgraded_voters_take_no_foreign_log_from_a_node_of_the_previous_version(previous, tmp_path):
    with Cluster(tmp_path / "foreign", program=previous) as foreign:
        fill(foreign.client().create_collection("foreign", **SCHEMA), 10)
        for _ in range(8):
            install(foreign, 2, previous)
    with Cluster(tmp_path / "own", program=previous) as cluster:
        cases = cluster.client(cluster.urls[:2]).create_collection("cases", **SCHEMA)
        fill(cases, 10)
        before = cases.search(text="price").hits
        for index in range(2):
            install(cluster, index, PROGRAM)
        cluster.stop(2)
        cluster.wipe(2)
        shutil.copytree(foreign.nodes[2]["data"], cluster.nodes[2]["data"])
        cluster.start(2)
        log = Path(cluster.nodes[2]["log"])
        eventually("a word of the foreign log", lambda: "another cluster" in log.read_text())
        assert cases.search(text="price").hits == before
        assert not list(Path(cluster.nodes[0]["data"]).glob("log/*.abandoned"))

        cluster.stop(2)
        cluster.wipe(2)
        cluster.start(2)
        cluster.wait_until_ready()
        assert cases.search(text="price").hits == before


def test_an_older_collections_matters_can_be_disclosed_after_the_upgrade():
    with upgraded("matters_without_chains") as (cluster, notes):
        firm, old = Firm(cluster, notes["name"]), notes["receipts"]
        firm.harmless = notes["harmless"]
        eventually("the bases", lambda: "scope_root" in firm.receipts(REQUESTS[:1])[0])
        receipts = firm.receipts(REQUESTS[:2])
        firm.write(delete=["A012", "deleted"], patch=[{"id": "A001", "remove": {"tags": ["smokinggun"]}}])
        receipts += firm.receipts(REQUESTS[:2])
        refusal = cluster.refuse(*firm.disclosing(receipts, "--accept", "--with-attributes", "tags")[1])
        doubts = [it.strip() for it in refusal.splitlines() if it.strip().startswith("receipt ")]
        doubt = 'receipt 2, 4: a vector that may be that of a purged document, such as "A011"'
        assert doubts == [f"{doubt}, unless you name those in --unrelated"]
        package = firm.disclose(receipts, "--accept-contents", "--with-attributes", "tags")
        assert_verdict(package, 4, "with 10 withheld")
        assert_verdict(firm.disclose(firm.receipts(REQUESTS[:1], scope="matter99")), 0)
        unaffected = firm.receipts([("search", {"text": "acmeword"})])
        firm.call("POST", "/purge", {"ids": ["advice1"]})
        assert_verdict(firm.disclose(unaffected), 4, "with 10 withheld")
        assert "only a whole archive" in cluster.refuse(*firm.disclosing(old)[1])


def test_a_purge_from_before_the_upgrade_stays_owed_once_a_restore_has_undone_it():
    with upgraded("purge_after_a_backup") as (cluster, notes):
        case = Case(cluster, notes["name"])
        case.drop_and_restore()
        case.purge("b")
        assert "has undone the purge" in cluster.spawn("backup", "--archive=archive").communicate()[1]
        case.ok("DELETE", "")
        assert "may hold purged content" in cluster.refuse("backup", "--archive=archive")


def test_the_backup_of_a_program_that_names_no_release_is_refused(cluster):
    refusal = Case(cluster).send("POST", "/backup/plan", {"location": os.path.abspath("archive")})
    assert refusal.status_code == 400 and "of an earlier release" in refusal.text


@pytest.mark.parametrize("is_node_older", [True, False])
def test_a_backup_by_the_other_release_restores(previous, is_node_older, tmp_path):
    def run(program, verb):
        words = [program, verb, "--archive=archive"]
        return subprocess.run(words, env=os.environ | cluster.env, timeout=TIMEOUT_S).returncode

    own, other = (previous, PROGRAM) if is_node_older else (PROGRAM, previous)
    with Cluster(tmp_path / "cluster", nodes=1, program=own) as cluster:
        cases = cluster.client().create_collection("cases", token_rule=2, **SCHEMA)
        fill(cases, 30)
        answer = cases.search(text="price")
        assert run(other, "backup") == 0
        cluster.http.delete(f"{cluster.urls[0]}/v1/collections/cases").raise_for_status()
        assert run(PROGRAM, "restore") == 0
        assert cluster.client().rerun(answer.receipt).hits == answer.hits


def test_a_write_that_waited_in_a_paused_node_undoes_no_purge_during_an_upgrade(previous, tmp_path):
    with Cluster(tmp_path / "cluster", program=previous) as cluster:
        secret = {"id": "a", "text": "secret"}
        cluster.client().create_collection("cases", shards=1).write([secret])
        install(cluster, 0, PROGRAM)
        cases = cluster.client(cluster.urls[1:]).collection("cases")
        request = cluster.http.build_request("POST", cluster.urls[0], json={"upsert": [secret]})
        head = [b"POST /v1/collections/cases/write HTTP/1.1", *map(b": ".join, request.headers.raw)]
        with connect(cluster) as late:
            os.kill(cluster.nodes[0]["pid"], signal.SIGSTOP)
            try:
                time.sleep(2)
                late.sendall(b"\r\n".join([*head, b"", request.content]))
                cases.write([{"id": "once there is a leader"}])
                purge = f"{cluster.urls[1]}/v1/collections/cases/purge"
                cluster.http.post(purge, json={"ids": ["a"]}).raise_for_status()
                cases.write([{"id": "a", "text": "redacted"}])
            finally:
                os.kill(cluster.nodes[0]["pid"], signal.SIGCONT)
            late.recv(12)
        assert cases.document("a").text == "redacted"
