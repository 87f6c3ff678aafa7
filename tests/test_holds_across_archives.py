"""Holds and purges of closed matters beside other archives, stolen keys and upgrades."""

import os
import shutil
import socket
from pathlib import Path

import pytest

from known_issues import KNOWN_ISSUE, promise
from support import PROGRAM, TIMEOUT_S, Cluster, eventually
from test_archives import Case
from test_archives_after_changes import command, must
from test_guesses_at_purged_documents import upgrade
from test_matters_closed_apart import COLD, close_apart, holds
from test_owners_of_backups import TRUST, close, recorded
from test_s3 import bucket, store  # noqa: F401
from test_second_site import ALL, Sites, sites  # noqa: F401


def forge_and_hold(both: Sites, tmp_path: Path, is_same_matter: bool = False) -> tuple[Case, Case]:
    """Leaves a hold that only the regular archive has, and in `thief` a retired key's record without it."""
    first = both.first
    apart, other = Case(first, shards=1), Case(first, shards=1)
    folder = Path(first.nodes[0]["data"]).parent
    first.stop(0)
    shutil.copytree(folder, "stolen")
    first.start(0)
    first.wait_until_ready()
    first.run("signers", "--rotate")
    Path("signers.json").write_text(first.run("signers"))
    first.run("backup", *ALL)
    close_apart(apart)
    Path("cold").rename("unplugged")
    apart.ok("PUT", "/holds/case-1")
    first.refuse("backup", *ALL)
    first.stop(0)
    shutil.rmtree(folder)
    shutil.copytree("stolen", folder)
    first.start(0)
    first.wait_until_ready()
    first.env["XDG_STATE_HOME"] = str(tmp_path / "state-of-the-thief")
    if is_same_matter:
        for number in range(100):
            other.write(f"filler-{number}")
    else:
        apart.ok("DELETE", "")
        apart.ok("PUT", "", {"shards": 1})
    first.run("backup", "--archive", "thief")
    apart.write("last")
    apart.ok("PUT", "/holds/decoy")
    close(apart, "thiefs-cold")
    first.run("backup", "--archive", "thief")
    return apart, other


def exchange(one: Path, other: Path) -> None:
    one.rename("aside")
    other.rename(one)
    Path("aside").rename(other)


def holds_after_a_restore(cluster: Cluster, case: Case) -> list[str]:
    Path("unplugged").rename("cold")
    cluster.run("restore", *COLD, "--signers", "first.json")
    found: list[str] = holds(Case(cluster, case.name))
    return found


@pytest.mark.parametrize("is_rebuilt", [False, True])
def test_a_promotion_refuses_the_holds_of_a_retired_key(
    sites: Sites,  # noqa: F811
    tmp_path: Path,
    is_rebuilt: bool,
) -> None:
    apart, other = forge_and_hold(sites, tmp_path)
    shutil.copy("signers.json", "first.json")
    with sites.following():
        eventually("the follower", lambda: sites.copy(other).found() == [])
        url, question = f"{sites.second.urls[0]}/v1/restore/followers", {"archive": "", "further": []}
        eventually("the hold", lambda: sites.second.http.post(url, json=question).json()["inherited"])
    with Cluster(tmp_path / "rebuilt", 1) as rebuilt:
        site = sites.second
        if is_rebuilt:
            site.run("collection", "promote", "--all")
            back, site = Sites(site, rebuilt, tmp_path / "back"), rebuilt
            with back.following():
                back.back_up(sites.copy(other))
        exchange(apart.folder, Path("thief", apart.name))
        assert apart.name in site.refuse("collection", "promote", "--all", *TRUST * is_rebuilt)
        if not is_rebuilt:
            assert holds_after_a_restore(site, apart) == ["case-1"]


@pytest.mark.parametrize(
    "forgery", ["none", *(pytest.param(it, marks=KNOWN_ISSUE) for it in ("a namesake", "a late snapshot"))]
)
def test_a_whole_restore_loses_no_hold_to_a_retired_key(sites: Sites, tmp_path: Path, forgery: str) -> None:  # noqa: F811
    apart, _ = forge_and_hold(sites, tmp_path, is_same_matter=forgery == "a late snapshot")
    shutil.copy("signers.json", "first.json")
    # A namesake displaces the true record, and one with a late snapshot keeps that out.
    for is_swapped in {"none": [False], "a namesake": [False, True], "a late snapshot": [True, True]}[
        forgery
    ]:
        if is_swapped:
            exchange(apart.folder, Path("thief", apart.name))
        command(sites.second, PROGRAM, "restore", *ALL, *TRUST)
    promise("case-1" in holds_after_a_restore(sites.second, apart))


@pytest.mark.parametrize("order", [(ALL, COLD), (COLD, ALL)], ids=["regular first", "cold first"])
def test_a_drop_waits_for_a_regular_archive_that_lacks_a_purge_of_0_9(
    previous: str, tmp_path: Path, order: tuple[list[str], list[str]]
) -> None:
    with Cluster(tmp_path / "cluster", 1, previous) as cluster:
        case = Case(cluster, shards=1)
        case.write("secret", "clawback")
        must(cluster, previous, "backup", *ALL)
        case.purge("secret")
        must(cluster, previous, "collection", "close", case.name, *COLD)
        upgrade(cluster)
        for archive in order:
            command(cluster, PROGRAM, "backup", *archive)
        assert case.send("DELETE", "").status_code == 409
        cluster.run("collection", "open", case.name)
        for archive in order:
            cluster.run("backup", *archive)
        case.ok("DELETE", "")
        assert "clawback" not in case.archived_text()


@KNOWN_ISSUE
def test_a_site_that_is_upgraded_after_its_replacement_releases_no_hold(
    previous: str, tmp_path: Path
) -> None:
    with Cluster(tmp_path / "first", 1, previous) as first, Cluster(tmp_path / "second", 1) as second:
        case, other = Case(first, shards=1), Case(first, shards=1)
        case.write("a")
        case.ok("PUT", "/holds/case-1")
        must(first, previous, "backup", *ALL)
        must(first, previous, "collection", "close", case.name, *COLD)
        must(first, previous, "backup", *ALL)
        both = Sites(first, second, tmp_path)
        with both.following():
            eventually("the follower", lambda: both.copy(other).found() == [])
        second.run("collection", "promote", "--all")
        upgrade(first)
        case.ok("DELETE", "/holds/case-1")
        said = [command(first, PROGRAM, "backup", *it) for it in (ALL, COLD)]
    with Cluster(tmp_path / "third", 1) as third:
        third.run("restore", case.name, *COLD, *TRUST)
        promise(holds(Case(third, case.name)) == ["case-1"], said)


def test_a_running_follower_takes_closings_once_its_nodes_are_upgraded(previous: str, tmp_path: Path) -> None:
    with (
        Cluster(tmp_path / "first", 1, previous) as first,
        Cluster(tmp_path / "second", 1, previous) as second,
    ):
        case, both = Case(first), Sites(first, second, tmp_path)
        must(first, previous, "backup", *ALL)
        with both.following():
            eventually("the follower", lambda: both.copy(case).found() == [])
            upgrade(second)
            case.ok("PUT", "/holds/case-1")
            must(first, previous, "collection", "close", case.name, *ALL)
            eventually("the closing", lambda: both.copy(case).found() == "closed")
        assert holds(both.copy(case)) == ["case-1"]


def release_beside(cluster: Cluster, archive: str) -> Case:
    """Returns a closed matter that the other archive has too, with a release that is yet to be recorded."""
    case = Case(cluster)
    cluster.run("backup", "--archive", archive)
    case.ok("PUT", "/holds/case-1")
    close(case)
    case.ok("DELETE", "/holds/case-1")
    return case


def require_recorded_release(case: Case) -> None:
    child = case.cluster.spawn("backup", *ALL)
    try:
        _, errors = child.communicate(timeout=TIMEOUT_S)
    finally:
        child.kill()
    assert child.returncode == 0, errors
    assert recorded(case) == ("closed", [])


def test_a_release_is_recorded_beside_a_silent_bucket(sites: Sites, bucket) -> None:  # noqa: F811
    case = release_beside(sites.first, bucket.archive)
    with socket.create_server(("127.0.0.1", 0)) as silent:
        sites.first.env["AWS_ENDPOINT"] = f"http://127.0.0.1:{silent.getsockname()[1]}"
        require_recorded_release(case)


def test_a_release_is_recorded_beside_a_hung_mount(sites: Sites) -> None:  # noqa: F811
    case = release_beside(sites.first, "other")
    # The opening of a pipe without a writer never returns, like that of any file there.
    Path("other/.renewals").unlink(missing_ok=True)
    os.mkfifo("other/.renewals")
    require_recorded_release(case)


@pytest.mark.parametrize("has_word", [True, pytest.param(False, marks=KNOWN_ISSUE)])
def test_a_rehearsal_with_an_archive_of_its_own_stops_no_release(sites: Sites, has_word: bool) -> None:  # noqa: F811
    case, other, words = Case(sites.first), Case(sites.first), ["--archive", "rehearsal"]
    case.ok("PUT", "/holds/case-1")
    case.ok("PUT", "/holds/case-2")
    sites.first.run("backup", *words)
    close(case)
    with sites.following(*words):
        sites.back_up(case, other, flags=words)
    sites.second.run("collection", "promote", "--all")
    case.ok("DELETE", "/holds/case-1")
    code, said = command(sites.first, PROGRAM, "backup", *ALL, *["--take-over"] * has_word)
    promise(code == 0, said)
    case.ok("DELETE", "/holds/case-2")
    sites.first.run("backup", *ALL)
    assert recorded(case) == ("closed", [])


@pytest.mark.parametrize("has_a_backup", [True, False])
def test_a_hold_on_a_matter_of_the_other_disk_asks_for_that_disk(sites: Sites, has_a_backup: bool) -> None:  # noqa: F811
    case, other = Case(cluster := sites.first), Case(cluster)
    cluster.run("backup", *ALL)
    Path("archive").rename("unplugged")
    cluster.run("backup", *[other.name] * (not has_a_backup), *ALL, "--new-archive")
    exchange(Path("archive"), Path("unplugged"))
    case.write("last")
    close(case)
    exchange(Path("archive"), Path("unplugged"))
    cluster.run("backup", *ALL, "--takes-turns")
    case.ok("PUT", "/holds/case-1")
    said = cluster.refuse("backup", *ALL)
    assert "mount that" in said and "--takes-turns" not in said
    exchange(Path("archive"), Path("unplugged"))
    cluster.run("backup", *ALL)
    assert recorded(case) == ("closed", ["case-1"])


def test_a_repeated_promotion_of_0_9_is_not_taken_for_a_drill(previous: str, tmp_path: Path) -> None:
    with (
        Cluster(tmp_path / "first", 1, previous) as first,
        Cluster(tmp_path / "second", 1, previous) as second,
    ):
        case, both = Case(first), Sites(first, second, tmp_path)
        must(first, previous, "backup", *ALL)
        follower = second.spawn("restore", *ALL, "--follow", "--every", "50ms", *TRUST, executable=previous)
        eventually("the follower", lambda: both.copy(case).found() == [])
        follower.kill()
        follower.communicate()
        must(second, previous, "collection", "promote", "--all")
        upgrade(second)
        assert "Only if that was a drill" in second.refuse("collection", "promote", "--all")
