import json
import signal
import subprocess
import time
from pathlib import Path

import pytest

from support import eventually
from test_archives import Case
from test_late_requests import connect

#: A sync takes 3 s while the file `slow` exists.
SLOW_DISK = """
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int file) {
    if (!access("slow", F_OK)) sleep(3);
    return syscall(SYS_fdatasync, file);
}
"""


def use_slow_disks(monkeypatch):
    compile = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", "disk.so"]
    subprocess.run(compile, input=SLOW_DISK, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(Path("disk.so").resolve()))


def test_a_search_ends_by_its_deadline_on_a_node_with_a_slow_disk(own_cluster, monkeypatch):
    case = Case(own_cluster)
    case.write("a")
    own_cluster.stop(2, signal.SIGTERM)
    use_slow_disks(monkeypatch)
    own_cluster.start(2)
    own_cluster.wait_until_ready()

    def search(timeout_ms):
        began = time.monotonic()
        response = case.send("POST", "/search", {"timeout_ms": timeout_ms}, node=2)
        return time.monotonic() - began, response

    def statuses():
        files = sorted(own_cluster.folder.rglob("audit-*.jsonl"))
        lines = [json.loads(line) for file in files for line in file.read_text().splitlines()]
        return [line["status"] for line in lines if line["path"].endswith("/search")]

    assert search(500)[0] < 2
    Path("slow").touch()
    (seconds, refusal), (patient_seconds, answer) = search(500), search(60_000)
    Path("slow").unlink()
    assert seconds < 2 and "audit log" in refusal.text and "hits" not in refusal.text
    assert patient_seconds >= 3 and len(answer.json()["hits"]) == 1
    eventually("the line of the refusal", lambda: statuses()[-2:] == [refusal.status_code, 200])


@pytest.mark.parametrize("length", [1, 100_000, 2_000_000])
def test_an_early_refusal_ends_by_its_deadline_on_a_node_with_a_slow_disk(own_cluster, monkeypatch, length):
    outsider = own_cluster.new_key("outsider", role="read", collections=["other"])
    own_cluster.stop(2, signal.SIGTERM)
    use_slow_disks(monkeypatch)
    own_cluster.start(2)
    own_cluster.wait_until_ready()

    def send(key, route, timeout_ms):
        began, body = time.monotonic(), {"misspelt": "x" * length, "timeout_ms": timeout_ms}
        headers = {"Authorization": f"Bearer {key}"}
        response = own_cluster.http.post(f"{own_cluster.urls[2]}/v1/{route}", json=body, headers=headers)
        return time.monotonic() - began, response

    routes = [f"collections/mail/{it}" for it in ("search", "searches", "terms")] + ["rerun"]
    requests = [(own_cluster.key, route) for route in routes] + [(outsider, routes[0])]
    assert [send(*it, 60_000)[1].status_code for it in requests] == [400] * 4 + [403]
    Path("slow").touch()
    refusals = [send(*it, 500) for it in requests]
    Path("slow").unlink()
    assert [(seconds < 2, "audit log" in it.text) for seconds, it in refusals] == [(True, True)] * 5


def test_a_refused_search_does_not_wait_long_for_its_body(cluster):
    key = cluster.new_key("without-a-body", role="read", collections=["other"])
    head = ["POST /v1/collections/mail/search HTTP/1.1", "Host: localhost", f"Authorization: Bearer {key}"]
    with connect(cluster) as connection:
        connection.settimeout(60)
        connection.sendall("\r\n".join([*head, "Content-Length: 9", "", "{"]).encode())
        assert connection.recv(12)[-3:] == b"403"
