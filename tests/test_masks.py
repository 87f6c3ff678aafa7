"""How a collection without `cluster_by` masks the hash chain in a confined key's receipts."""

import json
import os
import shutil
import subprocess
from base64 import b64decode
from contextlib import contextmanager
from pathlib import Path

import pytest

import tideline
from archive_reader import H
from known_issues import KNOWN_ISSUE, promise
from old_clusters import upgraded
from support import PROGRAM, Cluster, eventually
from test_archives import Case
from test_archives_that_change import restore_only_the_first_write
from test_forced_recovery import force_without
from test_forgeries import guesses
from test_runbook import load
from test_sign_on import UNMARKED, send
from test_upgrade import install

SETTINGS = {"attributes": {"privileged": "boolean"}, "shards": 2}


def reviewer(case):
    key = case.cluster.new_key(case.name, role="read", filter=UNMARKED)
    return case.cluster.client(key=key).collection(case.name)


def receipt_of_a_hidden_write(case, seen):
    case.cluster.client().collection(case.name).write(
        [{"id": "a", "text": "settle at 5", "privileged": True}]
    )
    return seen.search().receipt


def is_guessable(case, receipt):
    """Whether the newest snapshot's receipt confirms a right guess at all writes."""
    return receipt["chain"] in guesses(bytes.fromhex(case.ok("GET", "/seal")["chain"]))


def assert_verified(cluster, receipts, archive="archive"):
    Path("signers.json").write_text(cluster.run("signers"))
    for receipt in receipts:
        Path("receipt.json").write_text(json.dumps(receipt))
        cluster.run("verify", "receipt.json", "--archive", archive, "--signers", "signers.json")


def assert_proven(cluster, receipts, archive="archive"):
    assert_verified(cluster, receipts, archive)
    assert [cluster.client().rerun(receipt).receipt for receipt in receipts] == receipts


def assert_needs_the_secret(cluster, receipt, archive):
    """An archive without the secret computes no more than a right guess at its writes would."""
    with pytest.raises(AssertionError, match="hash chain at snapshot"):
        assert_verified(cluster, [receipt], archive)
    assert cluster.client().rerun(receipt).receipt == receipt


def test_a_receipt_confirms_no_guess_at_a_hidden_write(cluster):
    case = Case(cluster, **SETTINGS)
    receipt = receipt_of_a_hidden_write(case, reviewer(case))
    [salt] = case.ok("GET", f"/history?after=0&through={receipt['snapshot']}")["writes"][0]["salts"]
    change = H("upsert", "a", H("salted", b64decode(salt), H("settle at 5", "", "privileged", b"b\1")))
    chain = H(bytes(32), receipt["snapshot"].to_bytes(8, "little"), H(change))
    assert chain.hex() == case.ok("GET", "/seal")["chain"]
    assert receipt["chain"] not in guesses(chain)


def test_masked_receipts_outlast_a_split_a_restore_and_a_drop(own_cluster, cluster):
    case = Case(own_cluster, **SETTINGS)
    first, seen = case.write("shown"), reviewer(case)
    receipts = [receipt_of_a_hidden_write(case, seen), seen.search(snapshot=first, skip_hidden=True).receipt]
    assert receipts[1]["hidden"]["history"] == receipts[0]["chain"]
    case.ok("PATCH", "", {"attributes": {"note": "keyword"}})
    case.send("PUT", "/shards", {"shards": 4}).raise_for_status()
    eventually("the split", lambda: case.ok("GET", "")["shards"] == 4)
    case.backup()
    own_cluster.run("signers", "--rotate")
    assert_proven(own_cluster, receipts)

    cluster.run("restore", "--archive", "archive")
    assert_proven(cluster, receipts)
    moved = Case(cluster, case.name)
    later = receipt_of_a_hidden_write(moved, reviewer(moved))
    assert not is_guessable(moved, later)
    moved.backup("moved")
    assert_proven(cluster, [*receipts, later], "moved")

    case.ok("DELETE", "")
    assert_verified(own_cluster, receipts)


def test_masked_receipts_outlast_a_force(own_cluster):
    load(own_cluster)
    case = Case(own_cluster, **SETTINGS)
    receipt = receipt_of_a_hidden_write(case, reviewer(case))
    case.backup()
    force_without(own_cluster, lambda: own_cluster.client().collection(case.name).write([{"id": "lost"}]))
    case.backup()
    assert_proven(own_cluster, [receipt])


@contextmanager
def upgraded_case(staging):
    with upgraded(staging) as (cluster, notes):
        case = Case(cluster, notes["name"])
        eventually("the secret", lambda: "scopes" in case.ok("GET", "/seal"))
        yield case, notes


def test_an_upgrade_masks_later_writes_and_keeps_earlier_receipts(own_cluster):
    with upgraded_case("unmasked") as (case, notes):
        old, seen = notes["receipt"], case.cluster.client(key=notes["key"]).collection(case.name)
        shutil.copytree("archive", "early")
        restore_only_the_first_write(case, notes["first_seal"], own_cluster, notes["first_page"])

        new = receipt_of_a_hidden_write(case, seen)
        assert not is_guessable(case, new)
        again = [seen.search(snapshot=it).receipt for it in (old["snapshot"], notes["idle"])]
        assert_proven(case.cluster, [old], "early")
        for receipt in again:
            assert_needs_the_secret(case.cluster, receipt, "early")
        case.backup()
        assert_proven(case.cluster, [old, new, *again])
    own_cluster.run("restore", "--archive", "archive")
    assert_proven(own_cluster, [old, new])


def test_a_backup_of_the_last_release_proves_a_filtered_keys_new_receipts(previous, tmp_path):
    with Cluster(tmp_path / "cluster", program=previous) as cluster:
        case = Case(cluster, **SETTINGS)
        first, seen = case.write("shown"), reviewer(case)
        old = receipt_of_a_hidden_write(case, seen)
        subprocess.run(
            [previous, "backup", case.name, "--archive=early"], env=os.environ | cluster.env, check=True
        )
        for index in range(3):
            install(cluster, index, PROGRAM)
        again = [seen.search(text="price", snapshot=it).receipt for it in (first, old["snapshot"])]
        assert not any(is_guessable(case, it) for it in again)
        assert_proven(cluster, [old, *again], "early")


def test_a_restore_of_an_archive_without_a_secret_masks_later_writes(cluster):
    with upgraded("unmasked") as (source, notes):
        old = notes["receipt"]
        Path("source.json").write_text(source.run("signers"))
    cluster.run("restore", "--archive", "archive", "--signers", "source.json")
    moved = Case(cluster, notes["name"])
    seen = reviewer(moved)
    new = receipt_of_a_hidden_write(moved, seen)
    assert not is_guessable(moved, new)
    again = seen.search(snapshot=notes["idle"]).receipt
    assert_proven(cluster, [old])
    shutil.copytree("archive", "early")
    moved.backup()
    assert_proven(cluster, [old, new, again])
    moved.ok("DELETE", "")
    cluster.run("restore", "--archive", "early", "--signers", "source.json")
    assert_proven(cluster, [old], "early")
    with pytest.raises(tideline.Conflict, match="another history"):
        cluster.client().rerun(again)


def test_a_receipt_confirms_no_guess_at_a_hidden_write_from_before_the_upgrade():
    with upgraded_case("unmasked") as (case, notes):
        seen = case.cluster.client(key=notes["key"]).collection(case.name)
        assert not is_guessable(case, seen.search().receipt)
        case.cluster.run("signers", "--rotate")
        chain = bytes.fromhex(case.ok("GET", "/seal")["chain"])
        anchored = H("tideline chain", H("tideline mask", chain, chain).hex()).hex()[:32]
        listed = send(case.cluster, notes["key"], "GET /v1/signers").text
        assert "histories" in listed and not any(it in listed for it in [anchored, *guesses(chain)])


def test_a_backup_from_before_the_chains_of_scopes_must_be_renewed_for_a_new_receipt_of_an_idle_snapshot():
    with upgraded_case("backup_without_scope_chains") as (case, notes):
        case.write("b")
        receipt = case.ok("POST", "/search", {"scope": "m1", "snapshot": notes["idle"]})["receipt"]
        with pytest.raises(AssertionError, match="hash chain at snapshot"):
            assert_verified(case.cluster, [receipt])
        case.backup()
        assert_verified(case.cluster, [receipt])


@KNOWN_ISSUE
@pytest.mark.parametrize("staging", ["unmasked", "backup_without_scope_chains"])
def test_a_backup_from_before_an_upgrade_verifies_a_new_receipt_of_any_of_its_snapshots(staging):
    with upgraded_case(staging) as (case, notes):
        case.write("b")
        reader = case.cluster.client(key=notes.get("key", case.cluster.key)).collection(case.name)
        receipt = reader.search(snapshot=notes["idle"], scope=None if "key" in notes else "m1").receipt
        Path("signers.json").write_text(case.cluster.run("signers"))
        Path("receipt.json").write_text(json.dumps(receipt))
        verify = case.cluster.spawn("verify", "receipt.json", "--archive=archive", "--signers=signers.json")
        said = "".join(verify.communicate())
        assert "VERIFIED" in said
        promise(verify.returncode == 0, said)
