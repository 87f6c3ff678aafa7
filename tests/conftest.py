import shutil
import uuid

import pytest
from playwright.sync_api import sync_playwright

from support import SCHEMA, Cluster, corpus

#: The tests in these files race a real clock, or measure a node under a burst. scripts/test keeps them apart.
TIMED = {"test_freed_memory", "test_hang_ups", "test_slow_links", "test_strangers_and_audit", "test_upgrade"}


def pytest_itemcollected(item):
    if item.path.stem in TIMED:
        item.add_marker("timed")


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """Shared, so a test may add collections to it, but must not harm a node."""
    with Cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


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
