"""What a list of signers says of an honest backup, after a restore elsewhere and a drop."""

import json
from pathlib import Path

import pytest

from support import Cluster
from test_archives import Case
from test_disclose import assert_verdict

KNOWN_ISSUE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: see README.md")


@pytest.fixture
def elsewhere(tmp_path):
    """A collection's name in a second cluster. The first has left `first.json` and the archive `first`."""
    with Cluster(tmp_path / "one", nodes=1) as cluster:
        case = Case(cluster, shards=1)
        case.write("a")
        Path("first.json").write_text(json.dumps(case.ok("POST", "/search", {})))
        case.backup("first")
    with Cluster(tmp_path / "other", nodes=1) as other:
        yield Case(other, case.name)


def test_a_dropped_namesake_refutes_no_honest_backup(elsewhere):
    case, cluster = elsewhere, elsewhere.cluster
    case.ok("PUT", "", {"shards": 1})
    case.backup("namesake")
    # The namesake lives through all the numbers of the archive.
    for _ in range(20):
        Case(cluster, shards=1)
    case.drop_and_restore("first")
    Path("second.json").write_text(json.dumps(case.ok("POST", "/search", {})))
    case.backup("second")
    case.ok("DELETE", "")
    Path("signers.json").write_text(cluster.run("signers", "--rotate"))
    assert_verdict("second.json", 1, "undecided", ["--archive=second"])


def test_a_key_that_has_left_the_list_is_not_refuted_if_the_clusters_own_backup_names_it(elsewhere):
    elsewhere.cluster.run("restore", "--archive=first")
    elsewhere.backup("second")
    elsewhere.ok("DELETE", "")
    Path("signers.json").write_text(elsewhere.cluster.run("signers"))
    assert_verdict("first.json", 1, "undecided", ["--archive=second"])


@KNOWN_ISSUE
def test_a_backup_of_another_cluster_verifies_after_its_restore_was_dropped(elsewhere):
    elsewhere.cluster.run("restore", "--archive=first")
    elsewhere.ok("DELETE", "")
    Path("signers.json").write_text(elsewhere.cluster.run("signers"))
    assert_verdict("first.json", 0, flags=["--archive=first"])


@pytest.mark.parametrize("is_last", [True, False])
def test_a_backup_of_a_restored_collection_verifies_after_its_drop(tmp_path, is_last):
    with Cluster(tmp_path / "lone", nodes=1) as cluster:
        case = Case(cluster, shards=1)
        case.write("a")
        case.backup()
        if not is_last:
            case.write("lost")
        case.drop_and_restore()
        case.write("b")
        Path("answer.json").write_text(json.dumps(case.ok("POST", "/search", {})))
        case.backup()
        case.ok("DELETE", "")
        Path("signers.json").write_text(cluster.run("signers", "--rotate"))
    assert_verdict("answer.json", 0, flags=["--archive=archive"])
