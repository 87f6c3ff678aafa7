import os
import shutil
import subprocess
import uuid
from functools import partial

import pytest
from playwright.sync_api import sync_playwright

from support import ROOT, SCHEMA, Cluster, corpus

#: The tests in these files race a real clock, or measure a node under a burst. scripts/test keeps them apart.
TIMED = {
    "test_freed_memory",
    "test_hang_ups",
    "test_history_memory",
    "test_slow_links",
    "test_strangers_and_audit",
    "test_tutorial",
    "test_upgrade",
}
#: The tests that take longest, as scripts/test prints them. A name that is missing here costs only time.
LONGEST = (ROOT / "tests/longest.txt").read_text().split()
#: The status with which scripts/build-previous says that the repository lacks its commit.
NO_HISTORY = 3


def pytest_itemcollected(item):
    if item.path.stem in TIMED:
        item.add_marker("timed")


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    """Each worker begins with an equal run of the list, so the longest tests go to the heads of those runs.

    The others keep their order, so that a worker seldom sets up a module's fixtures for a single test.
    """
    workers = getattr(config, "workerinput", {}).get("workercount", 1)
    if workers == 1:
        return
    longest = [item for name in LONGEST for item in items if item.originalname == name]
    others = [item for item in items if item.originalname not in LONGEST]
    ordered = []
    for worker in range(workers):
        length = (len(items) - len(ordered)) // (workers - worker)
        run = longest[worker::workers]
        while others and len(run) < length:
            run.append(others.pop(0))
        ordered += run
    items[:] = ordered + others


class SharedCluster(Cluster):
    """By default only the first collections have several shards. Here its clients give four to all."""

    def client(self, urls=None, **options):
        client = super().client(urls, **options)
        client.create_collection = partial(client.create_collection, shards=4)
        return client


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """Shared, so a test may add collections to it, but must not harm a node."""
    with SharedCluster(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


def built_from_history(variable, *commit):
    if path := os.environ.get(variable):
        return path
    build = subprocess.run([ROOT / "scripts/build-previous", *commit], stdout=subprocess.PIPE, text=True)
    if build.returncode == NO_HISTORY:
        pytest.skip("the history lacks that release")
    build.check_returncode()
    return build.stdout.strip()


@pytest.fixture(scope="session")
def previous():
    """The path of the last release's program, from which a cluster is upgraded one node at a time."""
    return built_from_history("TIDELINE_PREVIOUS_PROGRAM")


@pytest.fixture(scope="session")
def release_0_8():
    """The program of 0.8.0, whose clusters are upgraded with all nodes stopped."""
    return built_from_history("TIDELINE_0_8_PROGRAM", "626af292")


@pytest.fixture
def own_cluster(tmp_path):
    with Cluster(tmp_path / "cluster") as cluster:
        yield cluster


@pytest.fixture
def empty(cluster):
    return cluster.client().create_collection(uuid.uuid4().hex, **SCHEMA)


@pytest.fixture(scope="session")
def cases(cluster):
    """`corpus(3000)`, which no test changes."""
    cases = cluster.client().create_collection("cases", **SCHEMA)
    cases.upload(*corpus(3000))
    return cases


@pytest.fixture(scope="module")
def browser():
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=shutil.which("chromium"))


@pytest.fixture(autouse=True)
def in_own_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path.parent / "state"))
