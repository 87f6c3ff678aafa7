"""Drops wait for the archives of idle and closed matters, and backups go on."""

import shutil
from pathlib import Path

import pytest

from known_issues import KNOWN_ISSUE, promise
from support import PROGRAM, Cluster, eventually
from test_archives import Case
from test_archives_after_changes import command, must
from test_guesses_at_purged_documents import upgrade
from test_matters_closed_apart import COLD, close_apart
from test_only_copies import lose_the_majority, wait_for_last_node
from test_owners_of_backups import TRUST, close
from test_second_site import ALL, Sites, sites  # noqa: F401


def with_a_secret(cluster: Cluster) -> Case:
    case = Case(cluster, shards=1)
    case.write("kept")
    case.write("secret", "clawback")
    return case


def require_refused_drop(case: Case, archive: str) -> None:
    """A drop that passes leaves the purged text in that archive, and a restore serves it."""
    if case.send("DELETE", "").status_code == 409:
        return
    case.cluster.run("restore", case.name, "--archive", archive, "--allow-outdated")
    promise("secret" not in case.found(), "the drop passed, and the purged document is back")


@pytest.mark.parametrize("names_it", [False, True])
def test_a_backup_of_all_after_the_upgrade_makes_a_drop_wait_for_that_archive(previous, tmp_path, names_it):
    with Cluster(tmp_path / "cluster", 1, previous) as cluster:
        case = with_a_secret(cluster)
        for archive in "AB":
            must(cluster, previous, "backup", "--archive", archive)
        upgrade(cluster)
        for archive in "AB":
            cluster.run("backup", *[case.name] * names_it, "--archive", archive)
        case.purge("secret")
        cluster.run("backup", "--archive", "A")
        require_refused_drop(case, "B")


@pytest.mark.parametrize("names_it", [False, True])
def test_a_backup_of_all_into_a_copy_makes_a_drop_wait_for_that(sites, names_it):  # noqa: F811
    case = with_a_secret(cluster := sites.first)
    cluster.run("backup", "--archive", "A")
    shutil.copytree("A", "B")
    cluster.run("backup", *[case.name] * names_it, "--archive", "B")
    case.purge("secret")
    cluster.run("backup", "--archive", "A")
    require_refused_drop(case, "B")


@pytest.mark.parametrize("closed_by", ["0.9.0", "a restored cluster's", "a replaced site", "this cluster"])
def test_a_drop_waits_for_the_regular_archive_of_a_matter_that_was_closed_apart(
    previous, tmp_path, closed_by
):
    program = previous if closed_by == "0.9.0" else PROGRAM
    with Cluster(tmp_path / "first", 1, program) as cluster, Cluster(tmp_path / "second", 1) as second:
        case, other = with_a_secret(cluster), Case(cluster, shards=1)
        must(cluster, program, "backup", *ALL)
        both = Sites(cluster, second, tmp_path)
        if closed_by == "a replaced site":
            with both.following():
                both.back_up(case, other)
        case.write("last")
        must(cluster, program, "collection", "close", case.name, *COLD)
        must(cluster, program, "backup", *ALL)
        if closed_by == "0.9.0":
            upgrade(cluster)
        elif closed_by != "this cluster":
            is_promoted = closed_by == "a replaced site"
            second.run(*["collection", "promote", "--all"] if is_promoted else ["restore", *ALL, *TRUST])
            second.run("restore", *COLD, *TRUST)
            cluster, case = second, both.copy(case)
        for archive in (ALL, COLD):
            cluster.run("backup", *archive, *["--take-over"] * (cluster is second))
        cluster.run("collection", "open", case.name)
        case.purge("secret")
        close(case, "cold")
        if case.send("DELETE", "").status_code != 409:
            promise("clawback" not in case.archived_text(), "the drop passed, and the archive has the text")


@pytest.mark.parametrize("is_mended", [True, False])
def test_a_backup_misses_an_only_copy_after_the_root_was_mended(sites, is_mended):  # noqa: F811
    Case(cluster := sites.first)
    close(case := Case(cluster))
    cluster.run("backup", *ALL)
    if is_mended:
        [root] = Path("archive").glob(".archive.*")
        root.write_text("damaged")
        assert "delete it, and back up with --new-archive" in cluster.refuse("backup", *ALL)
        root.unlink()
        cluster.run("backup", *ALL, "--new-archive")
    shutil.rmtree(case.folder)
    code, said = command(cluster, PROGRAM, "backup", *ALL)
    promise(code == 1, said)


@pytest.mark.parametrize("is_mended", [True, False])
def test_a_drop_passes_once_a_mended_archive_has_the_purge(sites, is_mended):  # noqa: F811
    case = with_a_secret(cluster := sites.first)
    cluster.run("backup", *ALL)
    if is_mended:
        [root] = Path("archive").glob(".archive.*")
        root.unlink()
        cluster.run("backup", *ALL, "--new-archive")
    case.purge("secret")
    case.backup()
    assert "clawback" not in case.archived_text()
    answer = case.send("DELETE", "")
    promise(answer.is_success, answer.text)


@pytest.mark.parametrize(
    "loses_a_hold, is_opened",
    [(True, False), (False, False), (False, True), pytest.param(True, True, marks=KNOWN_ISSUE)],
)
def test_backups_of_a_matter_that_is_closed_apart_go_on_after_a_force_lost_its_hold(
    own_cluster, loses_a_hold, is_opened
):
    case, other = Case(own_cluster, shards=1), Case(own_cluster, shards=1)
    own_cluster.run("backup", *ALL)
    close_apart(case)
    own_cluster.run("backup", *ALL)
    wait_for_last_node(other, other.write("a"))
    own_cluster.stop(2)
    if loses_a_hold:
        case.ok("PUT", "/holds/case-1")
        own_cluster.run("backup", case.name, *ALL)
    lose_the_majority(own_cluster)
    case.ok("PUT", "/holds/case-1")
    own_cluster.run("cluster", "confirm", "holds", "--folder", own_cluster.folder)
    own_cluster.run("cluster", "confirm", "access")
    own_cluster.run("backup", *ALL)
    if is_opened:
        own_cluster.run("collection", "open", case.name)
    case.ok("PUT", "/holds/case-2")
    code, said = command(own_cluster, PROGRAM, "backup", *ALL)
    promise(code == 0, said)


@pytest.mark.parametrize(
    "first_is_old, is_idle",
    [(False, False), (False, True), (True, False), pytest.param(True, True, marks=KNOWN_ISSUE)],
)
def test_a_replaced_site_releases_no_hold_of_a_matter_that_was_idle_before_its_closing(
    previous, tmp_path, first_is_old, is_idle
):
    program = previous if first_is_old else PROGRAM
    with Cluster(tmp_path / "first", 1, program) as first, Cluster(tmp_path / "second", 1) as second:
        case, other = Case(first, shards=1), Case(first, shards=1)
        case.write("a")
        case.ok("PUT", "/holds/case-1")
        must(first, program, "backup", *ALL)
        if not is_idle:
            case.write("last")
        must(first, program, "collection", "close", case.name, *COLD)
        must(first, program, "backup", *ALL)
        both = Sites(first, second, tmp_path)
        with both.following():
            eventually("the follower", lambda: both.copy(other).found() == [])
        second.run("collection", "promote", "--all")
        # The first site is emptied for the way back, while its timers run.
        case.ok("DELETE", "/holds/case-1")
        command(first, program, "backup", *(ALL if first_is_old else COLD))
    with Cluster(tmp_path / "third", 1) as third:
        third.run("restore", case.name, *COLD, *TRUST)
        promise(Case(third, case.name).ok("GET", "")["holds"] == ["case-1"], "the hold is gone")


@pytest.mark.parametrize(
    "then, is_of_0_9",
    [
        ("a backup", False),
        ("a promotion", False),
        ("a promotion", True),
        pytest.param("a backup", True, marks=KNOWN_ISSUE),
    ],
)
def test_a_drill_from_before_the_upgrade_is_still_a_drill(previous, tmp_path, then, is_of_0_9):
    with (
        Cluster(tmp_path / "first", 1, previous) as first,
        Cluster(tmp_path / "second", 1, previous) as second,
    ):
        case, both = with_a_secret(first), Sites(first, second, tmp_path)
        must(first, previous, "backup", *ALL)
        follower = second.spawn("restore", *ALL, "--follow", "--every", "50ms", *TRUST, executable=previous)
        eventually("the follower", lambda: both.copy(case).found() == ["kept", "secret"])
        follower.kill()
        follower.communicate()
        if not is_of_0_9:
            upgrade(second)
        must(
            second, previous if is_of_0_9 else PROGRAM, "collection", "promote", "--all", "--without-archive"
        )
        if is_of_0_9:
            upgrade(second)
        if then == "a backup":
            both.copy(case).purge("secret")
            _, said = command(second, PROGRAM, "backup", *ALL)
            promise("clawback" in case.archived_text(), said)
        else:
            case.write("later")
            must(first, previous, "backup", *ALL)
            code, said = command(second, PROGRAM, "collection", "promote", "--all")
            promise(code == 1 or "later" in both.copy(case).found(), said)
