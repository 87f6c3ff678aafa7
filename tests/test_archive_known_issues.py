"""The open bugs of archives and receipts."""

import json
from pathlib import Path

import pytest

from support import Cluster
from test_archives import Case
from test_disclose import assert_verdict

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a known issue: see docs/known-issues.md"
)


def test_a_backup_of_a_restored_collection_verifies_after_its_drop(tmp_path):
    with Cluster(tmp_path / "lone", nodes=1) as cluster:
        case = Case(cluster, shards=1)
        case.write("a")
        case.backup()
        case.drop_and_restore()
        case.write("b")
        Path("answer.json").write_text(json.dumps(case.ok("POST", "/search", {})))
        case.backup()
        case.ok("DELETE", "")
        Path("signers.json").write_text(cluster.run("signers", "--rotate"))
    assert_verdict("answer.json", 0, flags=["--archive=archive"])
