"""The open bugs of archives and receipts."""

import pytest

from support import Cluster
from test_archives import Case
from test_disclose_keeps_back import searched_and_purged
from test_s3 import bucket, puts_bodies, refusal, store  # noqa: F401

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a known issue: see docs/known-issues.md"
)


def test_a_scope_beyond_the_limit_on_chains_has_a_root_in_its_receipts(tmp_path):
    with Cluster(tmp_path / "lone", nodes=1) as cluster:
        case = Case(cluster, shards=1, attributes={"matter": "keyword"}, cluster_by="matter")
        for first in range(0, 140_000, 10_000):
            names = map(str, range(first, first + 10_000))
            cluster.client().collection(case.name).write(
                [{"id": it, "attributes": {"matter": it}} for it in names]
            )
        assert "scope_root" in case.ok("POST", "/search", {"scope": "139999"})["receipt"]


def test_a_package_has_no_purged_text_that_reads_as_keywords_of_a_shown_document(cluster):
    cluster.refuse(*searched_and_purged(cluster, "list price", "list price", is_deleted=True)[1])


def test_a_store_without_conditional_writes_takes_no_late_upload(cluster, bucket, monkeypatch):  # noqa: F811
    def keep_back(request, forward):
        return (
            (uploads.append(forward) or refusal(403, "AccessDenied")) if puts_bodies(request) else forward()
        )

    monkeypatch.setenv("AWS_CONDITIONAL_PUT", "disabled")
    case, uploads = Case(cluster, shards=1), []
    case.write("a", "secret")
    bucket.backup(case, keep_back)
    case.purge("a")
    case.backup(bucket.archive)
    uploads[0]()
    assert not bucket.runs()


def test_the_late_first_try_of_a_repeated_upload_is_kept_out_of_minio(cluster, bucket):  # noqa: F811
    def like_minio(request, forward):
        uploads.extend([(request, forward)] * puts_bodies(request))
        if "If-Match" in request.headers and not any(map(request.path.endswith, bucket.keys())):
            bucket.send("PUT", request.path).raise_for_status()
        return forward()

    case, uploads = Case(cluster, shards=1), []
    case.write("a", "secret")
    bucket.backup(case, like_minio).check_returncode()
    case.purge("a")
    bucket.backup(case, like_minio).check_returncode()
    assert like_minio(*uploads[0]).status_code == 412
