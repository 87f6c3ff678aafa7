"""No late request brings purged content back to an S3 store whose conditions can't cancel an upload."""

import re

import pytest

from known_issues import KNOWN_ISSUE, promise
from test_archives import Case
from test_s3 import bucket, puts_bodies, refusal, store  # noqa: F401


class Flawed:
    """A collection with one document, and a store with a flaw in its conditions."""

    def __init__(self, cluster, bucket, flaw):  # noqa: F811
        self.case, self.bucket, self.flaw = Case(cluster, shards=1), bucket, flaw
        self.case.write("a", "secret")
        #: Each sends one of the requests again that a backup has made for a file with content.
        self.late = []

    def answer(self, request, forward):
        is_missing = not any(map(request.path.endswith, self.bucket.keys()))
        if self.flaw == "ignores them" or (self.flaw == "like MinIO" and is_missing):
            headers = {name: it for name, it in request.headers.items() if not name.lower().startswith("if-")}
            return self.bucket.send(request.command, request.path, content=request.body, headers=headers)
        return forward()

    def backup(self, refuses=lambda _: False, loses=lambda _: False):
        def meddle(request, forward):
            if ".bodies" in request.path and request.command in ("PUT", "POST"):
                self.late.append(lambda: self.answer(request, forward))
            answer = refusal(403, "AccessDenied") if refuses(request) else self.answer(request, forward)
            return None if loses(request) else answer

        variables = {"AWS_CONDITIONAL_PUT": "disabled"} if self.flaw == "lacks them" else {}
        return self.bucket.backup(self.case, meddle, **variables)

    def send_late(self):
        for request in self.late:
            request()


@pytest.fixture(params=["lacks them", "ignores them", "like MinIO"])
def flawed(cluster, bucket, request):  # noqa: F811
    return Flawed(cluster, bucket, request.param)


def completes_bodies(request):
    return request.command == "POST" and ".bodies?uploadId" in request.path


def deletes(request):
    return request.command == "DELETE" or request.path.endswith("?delete")


@pytest.mark.parametrize("is_held", [puts_bodies, completes_bodies, lambda _: False])
def test_no_late_or_repeated_request_brings_purged_content_back(flawed, is_held):
    flawed.backup(refuses=is_held)
    flawed.case.purge("a")
    flawed.backup().check_returncode()
    flawed.send_late()
    assert flawed.late and not flawed.bucket.runs()
    flawed.case.cluster.run("check-archive", "--archive", flawed.bucket.archive)


def test_late_repeats_and_lost_answers_leave_the_archive_whole_and_with_no_other_files(flawed):
    seen = set()

    def is_first(request):
        change = request.command, request.path
        return request.command in ("PUT", "POST") and change not in seen and not seen.add(change)

    flawed.backup(loses=is_first).check_returncode()
    flawed.send_late()
    flawed.backup().check_returncode()
    assert not [key for key in flawed.bucket.keys() if key.endswith(".upload") or "unfinished" in key]
    flawed.case.drop_and_restore(flawed.bucket.archive)
    assert flawed.case.found() == ["a"]


def test_a_store_that_aborts_nothing_takes_backups_until_one_has_to_erase(flawed):
    flawed.backup(refuses=lambda request: deletes(request) or puts_bodies(request))
    flawed.backup(refuses=deletes).check_returncode()
    flawed.case.purge("a")
    done = flawed.backup(refuses=deletes)
    assert done.returncode == 1 and "may hold purged" in done.stderr


def test_an_upload_that_cannot_be_aborted_keeps_no_other_file_from_being_erased(flawed):
    def aborts(request):
        return request.command == "DELETE" and "uploadId" in request.path

    flawed.backup(refuses=puts_bodies)
    flawed.case.write("b")
    flawed.backup(refuses=aborts).check_returncode()
    before = flawed.bucket.runs()
    flawed.case.purge("b")
    assert "can't abort" in flawed.backup(refuses=aborts).stderr
    assert before and not before & flawed.bucket.runs()


def test_a_cancelled_upload_brings_no_warning_about_old_versions(flawed):
    versioning = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
    flawed.bucket.send("PUT", f"/{flawed.bucket.name}?versioning", content=versioning).raise_for_status()
    flawed.backup(refuses=puts_bodies)
    # A backup that takes over ten seconds also says how far it has got.
    progress = re.compile(r"^\w+: \d+%(, \d+ changes)?\n", re.MULTILINE)
    assert [progress.sub("", flawed.backup().stderr) for _ in range(3)] == [""] * 3


def test_notes_stay_until_a_backup_may_delete_them(flawed):
    for name in "bc":
        flawed.case.write(name)
        done = flawed.backup(refuses=deletes)
        assert done.returncode == 0 and "could not delete" not in done.stderr, done.stderr
    assert [key for key in flawed.bucket.keys() if key.endswith(".upload")]
    flawed.backup().check_returncode()
    assert not [key for key in flawed.bucket.keys() if key.endswith(".upload")]


@KNOWN_ISSUE
def test_no_notes_pile_up_where_nothing_may_be_deleted(flawed):
    for name in "bc":
        flawed.case.write(name)
        flawed.backup(refuses=deletes).check_returncode()
    promise(not [key for key in flawed.bucket.keys() if key.endswith(".upload")])
