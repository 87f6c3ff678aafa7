"""Open bugs of restores and forced recoveries."""

import pytest

from support import Cluster
from test_archives import Case
from test_forced_recovery import force_without
from test_runbook import load

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a known issue: see docs/known-issues.md"
)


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
    found = Case(own_cluster, "cases").found(lost)
    assert isinstance(found, str) or "lost" in found
