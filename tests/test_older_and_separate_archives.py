"""Closed collections and second sites, with archives that are older, separate or damaged."""

import json
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support import eventually
from test_archives import Case
from test_archives_by_nodes import fill
from test_closing import Matter, relay
from test_second_site import ALL, batch_end, sites  # noqa: F401

TRUST = ["--signers", "signers.json"]


def put_back_the_older_archive():
    shutil.rmtree("archive")
    Path("older").rename("archive")


def look_at_the_archive(sites, case, *flags):  # noqa: F811
    """Follows until a round has ended, which its complaint about an absent collection shows."""
    Path("follower.log").unlink()
    with sites.following(case.name, "absent", *flags):
        eventually("a round", lambda: "absent" in Path("follower.log").read_text())


@pytest.mark.parametrize("order", [("archive", "cold"), ("cold", "archive")])
@pytest.mark.parametrize("is_behind", [True, False])
def test_a_hold_on_a_matter_in_a_separate_archive_outlasts_the_restore_of_both(sites, order, is_behind):  # noqa: F811
    case = Case(sites.first)
    case.backup()
    case.write("a", "the last write")
    if not is_behind:
        case.backup()
    sites.first.run("collection", "close", case.name, "--archive", "cold")
    case.ok("PUT", "/holds/case-1")
    sites.first.run("backup", *ALL)
    for archive in order:
        sites.second.run("restore", "--archive", archive, *TRUST)
    assert sites.copy(case).ok("GET", "")["holds"] == ["case-1"]


@pytest.mark.parametrize("words", [["backup", *ALL], ["collection", "close", "acme", "--archive", "cold"]])
def test_a_separate_archive_gets_later_holds_and_is_needed_only_then(sites, words):  # noqa: F811
    first, case = sites.first, sites.first.client().create_collection("acme")
    case.write([{"id": "a"}])
    case.place_hold("released")
    first.run("collection", "close", "acme", "--archive", "cold")
    Path("cold").rename("offline")
    first.run("backup", *ALL)
    case.place_hold("later")
    case.release_hold("released")
    assert "holds have changed" in first.refuse("backup", *ALL)
    Path("offline").rename("cold")
    first.run(*words)
    Path("cold").rename("offline")
    first.run("backup", *ALL)
    sites.second.run("restore", "--archive", "offline", *TRUST)
    assert sites.second.client().collection("acme").describe()["holds"] == ["later"]


@pytest.mark.parametrize("was_closed", [True, False])
def test_an_older_copy_of_the_archive_releases_no_hold_of_a_closed_follower(sites, was_closed):  # noqa: F811
    case = Case(sites.first)
    sites.first.run(*(["collection", "close"] if was_closed else ["backup"]), case.name, *ALL)
    shutil.copytree("archive", "older")
    if not was_closed:
        sites.first.run("collection", "close", case.name, *ALL)
    case.ok("PUT", "/holds/case-1")
    with sites.following():
        sites.back_up(case)
    put_back_the_older_archive()
    look_at_the_archive(sites, case)
    assert sites.copy(case).ok("GET", "")["holds"] == ["case-1"]


def test_an_older_copy_of_the_archive_brings_no_grant_back(sites):  # noqa: F811
    first, second, case = sites.first, sites.second, Case(sites.first)

    def grants():
        return second.http.get(f"{second.urls[0]}/v1/grants").json()["grants"]

    first.http.put(f"{first.urls[0]}/v1/grants/reviewers", json={"role": "read"}).raise_for_status()
    with sites.following("--with-access"):
        sites.back_up(case, flags=[*ALL, "--with-access"])
        eventually("the grant", grants)
        shutil.copytree("archive", "older")
        first.http.delete(f"{first.urls[0]}/v1/grants/reviewers").raise_for_status()
        sites.back_up(case)
        eventually("the grant's end", lambda: not grants())
    put_back_the_older_archive()
    look_at_the_archive(sites, case, "--with-access")
    assert grants() == []


def test_a_matter_that_was_closed_before_a_rotation_is_restored_with_the_list_of_signers(sites):  # noqa: F811
    case = Case(sites.first)
    sites.first.run("collection", "close", case.name, *ALL)
    Path("signers.json").write_text(sites.first.run("signers", "--rotate"))
    sites.first.run("backup", *ALL)
    sites.second.run("restore", *ALL, *TRUST)
    assert sites.copy(case).ok("GET", "")["state"] == "closed"


def test_damage_late_in_a_large_backup_leaves_the_one_before_to_promote(sites):  # noqa: F811
    case = Case(sites.first, shards=1)
    case.write("a")
    with sites.following():
        sites.back_up(case)
    fill(case, 40)
    sites.first.run("backup", *ALL)
    old = set(case.runs())
    case.write("b")
    sites.first.run("backup", *ALL)
    [file] = [it for it in set(case.runs()) - old if it.suffix == ".bodies"]
    file.write_bytes((content := file.read_bytes())[:-1] + bytes([content[-1] ^ 1]))
    sites.second.refuse("collection", "promote", "--all")
    sites.second.run("collection", "promote", "--all", "--without-archive")
    assert "a" in sites.copy(case).found()


@pytest.mark.parametrize("is_purged", [False, True])
def test_a_follower_is_promoted_although_its_archive_is_lost_in_the_middle_of_a_backup(sites, is_purged):  # noqa: F811
    matter = Matter(sites.first)
    copy, scoped = sites.copy(matter), {"text": "price", "scope": "m1"}
    matter.ok("DELETE", "/holds/case-1")
    with sites.following():
        sites.back_up(matter)
    whole, with_e = matter.ok("GET", "")["snapshot"], matter.add("e")
    arrived = matter.write("arrived", idempotency_key="arrived")
    fill(matter, 20)
    lost = matter.write("lost", idempotency_key="lost")
    if is_purged:
        matter.purge("e")
    matter.ok("PUT", "/holds/case-2")
    sites.first.run("backup", *ALL)
    ends, is_held, is_over = [], threading.Event(), threading.Event()

    def lose_all_but_the_first(path, batch):
        if path.endswith("/restore/blocks") and batch_end("after", batch) != whole:
            is_held.set()
            is_over.wait()

    def note(path, batch):
        if path.endswith("/restore/blocks"):
            ends.append(batch_end("through", batch))

    with relay(sites.second, note, before=lose_all_but_the_first) as url:
        try:
            with sites.following("--url", url):
                [last] = eventually("the first batch", lambda: ends)
                eventually("a later batch", is_held.is_set)
            shutil.rmtree("archive")
            sites.second.run("collection", "promote", "--all", "--without-archive")
        finally:
            is_over.set()
    eventually("the late batches", lambda: len(ends) > 1)
    assert arrived <= last < lost
    Path("answer.json").write_text(json.dumps(copy.ok("POST", "/search", scoped)))
    if is_purged:
        assert copy.found(with_e) == copy.found(last) == "snapshot_purged"
    else:
        assert (copy.found(with_e), copy.found()) == (matter.found(with_e), matter.found(last))
    assert (copy.found(whole), copy.found(lost)) == (matter.found(whole), "snapshot_purged")
    assert copy.ok("GET", "")["holds"] == ["case-2"]
    assert copy.write("arrived", idempotency_key="arrived") == arrived
    assert copy.write("lost", idempotency_key="lost") > lost + 2**32
    assert {"a", "e", "arrived", "lost"} - set(copy.found()) == ({"e"} if is_purged else set())

    def receipt_with_a_root():
        receipt = copy.ok("POST", "/search", scoped)["receipt"]
        return receipt.get("scope_root") and receipt

    Path("receipt.json").write_text(json.dumps(eventually("the scopes' chains", receipt_with_a_root)))
    sites.second.run("disclose", "receipt.json", "-o", "package", "--accept", "--include-privileged")
    assert "Is it mounted?" in sites.second.refuse("backup", *ALL)
    sites.second.run("backup", *ALL, "--new-archive")
    Path("signers.json").write_text(sites.second.run("signers"))
    sites.second.run("verify", "package", *TRUST)
    sites.second.run("verify", "answer.json", *ALL, *TRUST)


def test_a_search_at_a_follower_that_takes_purges_fails_only_retryably(sites):  # noqa: F811
    case, has_ended = Case(sites.first), threading.Event()
    for number in range(8):
        case.write(str(number), "price cap " * 5000)

    slow = {"filter": {"match": '"price cap"'}, "text": "price", "include": ["text", "excerpt"]}

    def search():
        errors = []
        while not has_ended.is_set():
            errors.append(sites.copy(case).send("POST", "/search", slow).json().get("error"))
        return [it for it in errors if it and not it["retryable"]]

    with sites.following(), ThreadPoolExecutor() as pool:
        sites.back_up(case)
        assert len(sites.copy(case).ok("POST", "/search", slow)["hits"]) == 8
        searches = [pool.submit(search) for _ in range(4)]
        try:
            for number in range(8):
                case.purge(str(number))
                sites.back_up(case)
        finally:
            has_ended.set()
    assert [it.result() for it in searches] == [[]] * 4
