"""A closed matter opens, whichever request to the store is held up, lost or repeated beside a rival."""

import itertools
import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from memory_bucket import Endpoint, MemoryBucket, refused
from support import PROGRAM, TIMEOUT_S, Cluster
from test_archives import Case
from test_archives_that_change import lone_node  # noqa: F401

WORDS = {"backup": ["backup"], "close": ["collection", "close"], "open": ["collection", "open"]}


class Trial:
    """A matter with a backup and a later write, in a bucket of its own."""

    def __init__(self, cluster, has_conditions):
        self.case, self.bucket = Case(cluster, shards=1), MemoryBucket(has_conditions)
        self.changes, self.written = [], []
        self.write()
        self.run("backup").check_returncode()
        self.write()

    def write(self):
        name = str(len(self.written))
        if self.case.send("POST", "/write", {"upsert": [{"id": name}]}).is_success:
            self.written.append(name)

    def answer(self, request):
        if request.method in ("PUT", "POST"):
            self.changes.append(request)
        return self.bucket.answer(request)

    def run(self, verb, answer=None):
        with Endpoint(answer or self.answer) as endpoint:
            words = [PROGRAM, *WORDS[verb], self.case.name, "--archive", f"s3://firm/{self.case.name}"]
            env = os.environ | self.case.cluster.env | endpoint.env
            with subprocess.Popen(
                words, env=env, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE
            ) as process:
                if answer:
                    self.victim = process
                said = process.communicate(timeout=TIMEOUT_S)[1]
            return subprocess.CompletedProcess(words, process.returncode, stderr=said)

    def run_with_a_fault(self, verb, rival, fault, place):
        """Says whether the command had so many requests."""
        numbers, turn, has_struck = itertools.count(), threading.Lock(), threading.Event()

        def answer(request):
            # A backup also looks for the other trials' closed matters.
            folder = request.query.get("prefix", [request.key])[0].partition("/")[2].rpartition("/")[0]
            with turn:
                if folder not in ("", self.case.name) or next(numbers) != place:
                    return self.answer(request)
                has_struck.set()
                if fault == "loses power":
                    self.victim.kill()
                self.write()
                self.run(rival)
                if fault == "stalls":
                    return self.answer(request)
                self.changes.append(request)
                return refused(403)

        self.run(verb, answer)
        with turn:
            return has_struck.is_set()

    def require_all_documents(self):
        if self.case.ok("GET", "")["state"] != "closed":
            closed = self.run("close")
            assert closed.returncode == 0, closed.stderr
        for request in reversed(self.changes):
            self.bucket.answer(request)
        opened = self.run("open")
        assert opened.returncode == 0, opened.stderr
        assert self.case.found() == self.written


@pytest.mark.parametrize("fault", ["stalls", "fails and arrives late", "loses power"])
@pytest.mark.parametrize(("verb", "rival"), [("backup", "close"), ("close", "backup"), ("close", "close")])
def test_a_closed_matter_opens_after_a_fault_at_any_request(lone_node, verb, rival, fault):  # noqa: F811
    """At the end, the store gets every change of all commands once more."""
    places = itertools.count()

    def try_places(_):
        for place in places:
            # Every other bucket ignores conditions, and the faults differ in which.
            trial = Trial(lone_node, has_conditions=(place + (fault == "stalls")) % 2 == 0)
            has_struck = trial.run_with_a_fault(verb, rival, fault, place)
            trial.require_all_documents()
            if not has_struck:
                return place

    with ThreadPoolExecutor(4) as pool:
        assert min(pool.map(try_places, range(4))) > 10


@pytest.mark.parametrize("has_conditions", [False, True])
def test_no_late_request_takes_a_hold_out_of_a_closed_matters_archive(lone_node, has_conditions):  # noqa: F811
    trial = Trial(lone_node, has_conditions)
    trial.run("close").check_returncode()
    trial.case.ok("PUT", "/holds/late-order")
    trial.run("backup").check_returncode()
    for request in reversed(trial.changes):
        trial.bucket.answer(request)
    for key, content in trial.bucket.objects.items():
        Path(key).parent.mkdir(parents=True, exist_ok=True)
        Path(key).write_bytes(content)
    name = trial.case.name
    with Cluster(Path("other").absolute(), nodes=1) as other:
        other.run("restore", name, "--archive", name)
        assert Case(other, name).ok("GET", "")["holds"] == ["late-order"]
