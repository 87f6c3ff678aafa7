"""Known issues of what a confined key, or the holder of an archive, can find out."""

from pathlib import Path

import pytest

from test_replaced_keys import await_marks, set_hash, status_with

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a known issue: see docs/known-issues.md"
)


def test_a_node_that_was_down_and_reaches_no_other_takes_no_replaced_key(own_cluster):
    cluster = own_cluster
    await_marks(cluster, cluster.key, range(3))
    set_hash(cluster, 0, "root", cluster.run("key", "root", "new.key").strip())
    for index in 2, 0:
        cluster.stop(index)
    cluster.start(0)
    await_marks(cluster, Path("new.key").read_text().strip(), [0, 1])
    for index in 0, 1:
        cluster.stop(index)
    cluster.start(2)
    assert status_with(cluster, cluster.key, 2) != 200
