"""The open bugs of archives and receipts."""

import itertools

import pytest

from support import Cluster, Proxy
from test_archives import Case
from test_s3 import bucket, refusal, store  # noqa: F401

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a known issue: see docs/known-issues.md"
)


def test_an_upload_that_a_store_shows_late_brings_no_purged_content_back(cluster, bucket):  # noqa: F811
    case, uploads = Case(cluster, shards=1), []

    def keep_back(request, forward):
        if request.command == "PUT" and request.path.endswith(".bodies"):
            uploads.append(forward)
            return refusal(403, "AccessDenied")
        return forward()

    case.write("a", "secret")
    bucket.backup(case, keep_back)
    case.purge("a")
    case.backup(bucket.archive)
    uploads[0]().raise_for_status()
    assert not bucket.runs()


def test_a_backup_ends_although_the_last_write_before_each_seal_is_purged_after_it(cluster):
    case, names = Case(cluster, shards=1), itertools.pairwise(map(str, itertools.count()))
    case.write("0")

    def purge_and_write(path, _, answer):
        if path.endswith("/seal"):
            last, following = next(names)
            case.purge(last)
            case.write(following)
        return answer

    with Proxy(cluster, purge_and_write) as proxy:
        done = case.backup_through(proxy)
    assert done.returncode == 0, done.stderr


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
