"""The open bugs of archives and receipts."""

import pytest

from support import Cluster
from test_archives import Case

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a known issue: see docs/known-issues.md"
)


def test_a_small_node_reruns_the_largest_search_that_it_answers(tmp_path, monkeypatch):
    monkeypatch.setenv("TIDELINE_MEMORY_LIMIT", "384MiB")
    with Cluster(tmp_path / "small", nodes=1) as cluster:
        ids = [f"{number:06}" + '"' * 250 for number in range(70_000)]
        answer = Case(cluster, shards=1).send(
            "POST", "/search", {"filter": {"in": {"_id": ids}}, "timeout_ms": 60_000}
        )
        receipt = answer.raise_for_status().json()["receipt"]
        assert cluster.http.post(f"{cluster.urls[0]}/v1/rerun", json={"receipt": receipt}).status_code == 200


def test_a_scope_beyond_the_limit_on_chains_has_a_root_in_its_receipts(tmp_path):
    with Cluster(tmp_path / "lone", nodes=1) as cluster:
        case = Case(cluster, shards=1, attributes={"matter": "keyword"}, cluster_by="matter")
        for first in range(0, 140_000, 10_000):
            names = map(str, range(first, first + 10_000))
            cluster.client().collection(case.name).write(
                [{"id": it, "attributes": {"matter": it}} for it in names]
            )
        assert "scope_root" in case.ok("POST", "/search", {"scope": "139999"})["receipt"]
