"""Every command goes on to the next of its URLs, and none sends a change again that may have taken effect."""

import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from support import TIMEOUT_S, Proxy
from test_archives import Case


@pytest.fixture
def case(cluster):
    case = Case(cluster)
    case.write("a")
    return case


def test_commands_pass_over_a_node_that_accepts_connections_and_says_nothing(cluster, case):
    dropped = Case(cluster)
    commands = [
        ["history", case.name, "a"],
        ["purge", Case(cluster).name, "a", "--yes"],
        ["hold", Case(cluster).name, "27-cv-1"],
        ["backup", case.name, "--archive", "archive"],
        ["collection", "drop", dropped.name, "--yes"],
        ["key", "create", case.name, "--role", "read"],
        ["key", "list"],
        ["grant", "list"],
        ["signers"],
    ]
    with socket.create_server(("127.0.0.1", 0)) as paused, ThreadPoolExecutor(len(commands)) as pool:
        urls = f"http://127.0.0.1:{paused.getsockname()[1]},{cluster.urls[1]}"
        printed = list(pool.map(lambda words: cluster.run(*words, "--url", urls), commands))
    assert "upsert" in printed[0] and dropped.found() == "not_found"


def test_a_rerun_leaves_a_node_that_pauses_in_its_middle(cluster, case):
    cluster.run("search", case.name, "price", "--receipt", "receipt.json")
    is_paused, is_over = threading.Event(), threading.Event()

    def pause(path, _, answer):
        if path.endswith("/rerun"):
            is_paused.set()
        if is_paused.is_set():
            is_over.wait(2 * TIMEOUT_S)
        return answer

    with Proxy(cluster, pause) as proxy:
        try:
            cluster.run("rerun", "receipt.json", "--url", f"{proxy.url},{cluster.urls[1]}")
        finally:
            is_over.set()
    assert is_paused.is_set()


@pytest.mark.parametrize("command", ["backup", "restore"])
def test_a_backup_and_a_restore_outlast_the_node_that_they_began_with(cluster, case, command):
    if command == "restore":
        case.backup()
        case.ok("DELETE", "")
    paths = []

    def fail_after_the_plan(path, _, answer):
        is_dead = any(it.endswith("/backup/plan") for it in paths)
        paths.append(path)
        return None if is_dead else answer

    with Proxy(cluster, fail_after_the_plan) as proxy:
        cluster.run(command, case.name, "--archive", "archive", "--url", f"{proxy.url},{cluster.urls[1]}")
    if command == "backup":
        case.drop_and_restore()
    assert case.found() == ["a"]


@pytest.mark.parametrize("command", ["purge", "drop"])
def test_a_change_whose_answer_is_lost_is_not_sent_again(cluster, case, command):
    def write_again_and_hang_up(path, _, answer):
        if case.name not in path:
            return answer
        if command == "drop":
            case.ok("PUT", "", {})
        case.write("a")
        return None

    words = ["purge", case.name, "a"] if command == "purge" else ["collection", "drop", case.name]
    with Proxy(cluster, write_again_and_hang_up) as proxy:
        said = cluster.refuse(*words, "--yes", "--url", f"{proxy.url},{cluster.urls[1]}")
    assert "it may have taken effect" in said and case.found() == ["a"]


@pytest.mark.parametrize("flag", ["--cancel", "1"])
def test_neither_a_split_nor_its_cancellation_is_sent_again(cluster, case, flag):
    paths = []

    def lose_the_first(path, _, answer):
        if not path.endswith(("/split", "/shards")):
            return answer
        paths.append(path)
        return answer if len(paths) > 1 else None

    with Proxy(cluster, lose_the_first) as proxy:
        said = cluster.refuse("collection", "split", case.name, flag, "--url", proxy.url)
    assert "it may have taken effect" in said and len(paths) == 1
