"""Archives on an S3 store that is busy, slow or strict, or whose answers get lost."""

import os
import re
import subprocess
import sys
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import quote, unquote
from xml.etree import ElementTree

import httpx
import pytest

from support import PROGRAM, TIMEOUT_S, eventually, reserved_port
from test_archives import Case


@pytest.fixture
def case(cluster):
    return Case(cluster)


@pytest.fixture(scope="module")
def store():
    def answers():
        with suppress(httpx.TransportError):
            return httpx.get(url, trust_env=False, timeout=TIMEOUT_S).is_success

    command = [sys.executable, "-m", "moto.server", "-H", "127.0.0.1", "-p"]
    with reserved_port() as port, subprocess.Popen([*command, str(port)]) as server:
        url = f"http://127.0.0.1:{port}"
        try:
            eventually("the store", answers)
            yield url
        finally:
            server.kill()


class Bucket:
    """A new bucket, which the commands reach with the four variables that the guide names."""

    def __init__(self, store, monkeypatch):
        self.store, self.name = store, uuid.uuid4().hex
        self.archive = f"s3://{self.name}/2027"
        self.send("PUT", f"/{self.name}").raise_for_status()
        variables = {"ENDPOINT": store, "REGION": "us-east-1", "ACCESS_KEY_ID": "a", "SECRET_ACCESS_KEY": "b"}
        for name, value in variables.items():
            monkeypatch.setenv(f"AWS_{name}", value)

    def send(self, method, path, **request):
        return httpx.request(method, self.store + path, trust_env=False, timeout=TIMEOUT_S, **request)

    def keys(self):
        listing = ElementTree.fromstring(self.send("GET", f"/{self.name}?list-type=2").content)
        return [key.text for key in listing.iterfind(".//{*}Key")]

    def runs(self):
        return {key for key in self.keys() if key.endswith(".bodies")}

    @contextmanager
    def behind(self, meddle):
        """Gives the URL of a relay, whose answers are `meddle(request, forward)`. With None it hangs up."""
        bucket = self

        class Relay(BaseHTTPRequestHandler):
            def relay(self):
                self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                request = {"content": self.body, "headers": dict(self.headers)}
                answer = meddle(self, lambda: bucket.send(self.command, self.path, **request))
                if answer is not None:
                    self.send_response_only(answer.status_code)
                    for header in answer.headers.items():
                        self.send_header(*header)
                    self.end_headers()
                    self.wfile.write(answer.content)

            do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = relay

        with ThreadingHTTPServer(("127.0.0.1", 0), Relay) as relay:
            threading.Thread(target=relay.serve_forever, args=(0.02,), daemon=True).start()
            try:
                yield f"http://127.0.0.1:{relay.server_port}"
            finally:
                relay.shutdown()

    def backup(self, case, meddle, **variables):
        with self.behind(meddle) as url:
            env = os.environ | case.cluster.env | {"AWS_ENDPOINT": url} | variables
            words = [PROGRAM, "backup", case.name, "--archive", self.archive]
            return subprocess.run(words, env=env, capture_output=True, text=True, timeout=TIMEOUT_S)


@pytest.fixture
def bucket(store, monkeypatch):
    return Bucket(store, monkeypatch)


def refusal(status, code):
    return httpx.Response(status, text=f"<Error><Code>{code}</Code></Error>")


def puts_bodies(request):
    is_empty = request.headers.get("Content-Length", "0") == "0"
    return request.command == "PUT" and request.path.partition("?")[0].endswith(".bodies") and not is_empty


def puts_manifest(request):
    return request.command == "PUT" and re.search(r"manifest\.json\.\d+$", request.path)


@pytest.mark.parametrize("is_first", [True, False])
def test_a_backup_to_s3_is_refused_if_another_has_just_replaced_the_manifest(case, bucket, is_first):
    case.write("a")
    if not is_first:
        case.backup(bucket.archive)
    case.write("b")

    def overtake(request, forward):
        if puts_manifest(request):
            case.write("c")
            case.backup(bucket.archive)
        return forward()

    assert "another backup is writing" in bucket.backup(case, overtake).stderr
    case.drop_and_restore(bucket.archive)
    assert case.found() == ["a", "b", "c"]


@pytest.mark.parametrize(("method", "suffix"), [("PUT", ".bodies"), ("GET", ".heads")])
def test_an_overtaken_backup_leaves_no_purged_document(cluster, bucket, method, suffix):
    case, once = Case(cluster, shards=1), threading.Lock()
    case.write("a", "secret")

    def overtake(request, forward):
        if request.command == method and request.path.endswith(suffix) and once.acquire(blocking=False):
            case.purge("a")
            case.backup(bucket.archive)
        return forward()

    assert bucket.backup(case, overtake).returncode == 0 and once.locked()
    assert not bucket.runs()


@pytest.mark.parametrize("deletes_first", [True, False])
def test_a_backup_that_deletes_anothers_leftovers_late_leaves_the_archive_whole(
    cluster, bucket, deletes_first
):
    """The loser begins anew, and writes one shard's files again while the winner is about to delete them."""
    case = Case(cluster, shards=2)
    has_sealed, has_copied, is_deleting, may_delete = (threading.Event() for _ in range(4))

    def win(request, forward):
        if request.command == "PUT":
            has_sealed.set()
            has_copied.wait(TIMEOUT_S)
        elif request.command in ("DELETE", "POST"):
            is_deleting.set()
            may_delete.wait(TIMEOUT_S)
        return forward()

    def lose(request, forward):
        if puts_manifest(request) and not has_copied.is_set():
            has_copied.set()
            is_deleting.wait(TIMEOUT_S)
            case.purge("a")
        elif puts_manifest(request) and deletes_first:
            may_delete.set()
            winner.result()
        return forward()

    case.write("a")
    with ThreadPoolExecutor() as pool:
        winner = pool.submit(bucket.backup, case, win)
        assert has_sealed.wait(TIMEOUT_S)
        for name in "bcde":
            case.write(name)
        loser = bucket.backup(case, lose)
        may_delete.set()
    assert (winner.result().returncode, loser.returncode) == (0, 0), (winner.result().stderr, loser.stderr)
    case.drop_and_restore(bucket.archive)
    assert case.found() == list("bcde")


@pytest.mark.parametrize("loss", ["hang-up", "silence", "error"])
def test_a_backup_finishes_and_erases_although_the_first_answer_to_each_change_is_lost(case, bucket, loss):
    seen = set()

    def lose(request, forward):
        answer = forward()
        change = (request.command, request.path, request.headers.get("Content-Length", "0") == "0")
        if request.command in ("GET", "HEAD") or change in seen:
            return answer
        seen.add(change)
        if loss == "silence":
            request.rfile.read(1)
        return refusal(500, "InternalError") if loss == "error" else None

    for name in "ab":
        seen.clear()
        before = bucket.runs()
        case.purge("a")
        case.write(name)
        done = bucket.backup(case, lose, **{"AWS_TIMEOUT": "1s"} if loss == "silence" else {})
        assert done.returncode == 0, done.stderr
    assert before and not before & bucket.runs()
    case.drop_and_restore(bucket.archive)
    assert case.found() == ["b"]


def test_a_backup_names_a_bucket_whose_old_versions_keep_what_it_has_erased(case, bucket):
    versioning = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
    bucket.send("PUT", f"/{bucket.name}?versioning", content=versioning).raise_for_status()
    case.write("a")
    assert bucket.backup(case, lambda _, forward: forward()).stderr == ""
    case.purge("a")
    assert "old versions" in bucket.backup(case, lambda _, forward: forward()).stderr


def test_a_store_that_allows_no_deletion_takes_backups_until_one_has_to_erase(case, bucket):
    def refuse(request, forward):
        return refusal(403, "AccessDenied") if request.command in ("POST", "DELETE") else forward()

    for name in "ab":
        case.write(name)
        assert bucket.backup(case, refuse).returncode == 0
    case.purge("a")
    done = bucket.backup(case, refuse)
    assert done.returncode == 1 and "can't delete" in done.stderr


def test_an_upload_may_take_longer_than_a_store_may_be_silent(case, bucket):
    case.write("a", os.urandom(200_000).hex(" ", 4))
    uploads = []

    def dawdle(request, forward):
        if puts_bodies(request):
            uploads.append(request.path)
            time.sleep(2)
        return forward()

    done = bucket.backup(case, dawdle, AWS_READ_TIMEOUT="1s")
    assert (done.returncode, len(uploads)) == (0, 1), done.stderr


def test_an_endpoint_that_has_never_answered_is_soon_given_up(case, bucket):
    requests = []
    done = bucket.backup(case, lambda request, _: requests.append(request.path))
    assert (done.returncode, len(requests)) == (1, 5)


@pytest.mark.parametrize("variables", [{}, {"AWS_CHECKSUM_ALGORITHM": "none"}])
def test_puts_have_the_checksum_that_object_lock_needs_unless_it_is_turned_off(case, bucket, variables):
    case.write("a")
    checksums = set()

    def note(request, forward):
        if request.command == "PUT":
            checksums.add("x-amz-checksum-sha256" in request.headers)
        return forward()

    assert bucket.backup(case, note, **variables).returncode == 0
    assert checksums == {not variables}


def test_a_store_without_conditional_writes_needs_no_setting(case, bucket):
    def refuse(request, forward):
        return refusal(501, "NotImplemented") if "If-None-Match" in request.headers else forward()

    assert bucket.backup(case, refuse).returncode == 0
    assert bucket.backup(case, refuse, AWS_CONDITIONAL_PUT="disabled").returncode == 0


@pytest.mark.parametrize("prefix", ["Müller v. 山田", "50% [draft] #1 ~a+b"])
def test_an_archive_lies_under_its_prefix_as_that_is_written(case, bucket, prefix):
    case.write("a")
    case.backup(f"s3://{bucket.name}/{prefix}/")
    assert {key.partition("/")[0] for key in bucket.keys()} == {prefix}
    case.ok("DELETE", "")
    case.cluster.run("restore", "--archive", f"s3://{bucket.name}/{prefix}")
    assert case.found() == ["a"]


def test_an_archive_under_an_escaped_prefix_goes_on_there(case, bucket):
    escaped, archive = quote("Müller"), f"s3://{bucket.name}/Müller"
    case.write("a")
    case.backup(f"s3://{bucket.name}/{escaped}")
    before = bucket.runs()
    case.purge("a")
    case.write("b")
    case.backup(archive)
    assert {key.partition("/")[0] for key in bucket.keys()} == {escaped} and not before & bucket.runs()
    case.drop_and_restore(archive)
    assert case.found() == ["b"]


def test_an_access_policy_may_forbid_the_escaped_prefix(case, bucket):
    def refuse(request, forward):
        return refusal(403, "AccessDenied") if "%C3" in unquote(request.path) else forward()

    bucket.archive = f"s3://{bucket.name}/Müller"
    done = bucket.backup(case, refuse)
    assert done.returncode == 0, done.stderr


def test_an_upload_that_a_store_shows_late_brings_no_purged_content_back(cluster, bucket):
    case, uploads = Case(cluster, shards=1), []

    def keep_back(request, forward):
        if puts_bodies(request):
            uploads.append(forward)
            return refusal(403, "AccessDenied")
        return forward()

    case.write("a", "secret")
    bucket.backup(case, keep_back)
    case.purge("a")
    case.backup(bucket.archive)
    assert uploads[0]().status_code in (404, 412)
    assert not bucket.runs()


def test_late_repeats_of_a_backups_puts_leave_its_archive_whole(case, bucket):
    puts = []

    def note(request, forward):
        if request.command == "PUT":
            puts.append(forward)
        return forward()

    case.write("a")
    assert bucket.backup(case, note).returncode == 0
    for put in reversed(puts):
        put()
    case.drop_and_restore(bucket.archive)
    assert case.found() == ["a"]


def test_a_backup_whose_upload_another_has_cancelled_begins_anew_after_a_purge(cluster, bucket):
    case, once = Case(cluster, shards=1), threading.Lock()
    case.write("a", "secret")

    def overtake(request, forward):
        if puts_bodies(request) and once.acquire(blocking=False):
            case.purge("a")
            case.backup(bucket.archive)
        return forward()

    assert bucket.backup(case, overtake).returncode == 0 and once.locked()
    assert not bucket.runs()
