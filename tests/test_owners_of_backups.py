"""No hold, last copy or drop is overwritten, and a backup that succeeds has recorded them."""

from pathlib import Path

import pytest

from archive_reader import record_of
from support import PROGRAM, Cluster, eventually
from test_archives import Case
from test_closing import Matter
from test_disclose import PUBLIC_KEY, SECRET_KEY
from test_runbook import force_recovery, replace_disks
from test_second_site import ALL, Sites, sites  # noqa: F401

TRUST = ["--signers", "signers.json"]


def close(case, archive="archive"):
    case.cluster.run("collection", "close", case.name, "--archive", archive)


def recorded(case, archive="archive"):
    """What the archive says has become of the collection, and the holds that it was closed with."""
    ending = record_of(Path(archive, case.name))["standing"]["ending"] or {"kind": "open"}
    closure = ending.get("closure", {"elsewhere": None, "holds": {}})
    return "elsewhere" if closure["elsewhere"] else ending["kind"], sorted(closure["holds"])


@pytest.mark.parametrize("has_backed_up", [False, True])
def test_going_back_brings_the_closed_matters_too(sites, tmp_path, has_backed_up):  # noqa: F811
    closed, apart, other = (Case(sites.first) for _ in range(3))
    sites.first.run("backup", *ALL)
    close(closed)
    apart.write("a")
    close(apart, "cold")
    with sites.following():
        sites.back_up(closed, other)
    sites.second.run("collection", "promote", "--all")
    if has_backed_up:
        sites.copy(closed).ok("PUT", "/holds/case-1")
        sites.second.run("backup", *ALL)
    for case in (closed, apart, other):
        case.ok("DELETE", "")
    with Sites(sites.second, sites.first, tmp_path / "back").following():
        eventually("the closed matter", lambda: closed.found() == "closed" and other.found() == [])
    sites.first.run("collection", "promote", "--all")
    sites.first.run("backup", *ALL)
    assert [recorded(closed), recorded(apart)] == [("closed", ["case-1"] * has_backed_up), ("elsewhere", [])]


def test_a_restored_cluster_changes_a_closed_matters_record_only_by_taking_it_over(sites):  # noqa: F811
    held, dropped, opened, idle = cases = [Case(sites.first) for _ in range(4)]
    for case in cases:
        close(case)
    sites.second.run("restore", *ALL, *TRUST)
    sites.second.run("backup", *ALL)
    sites.copy(held).ok("PUT", "/holds/case-1")
    sites.copy(dropped).ok("DELETE", "")
    sites.second.run("collection", "open", opened.name)
    said = sites.second.refuse("backup", *ALL)
    assert [f"has closed {it.name}" in said for it in cases] == [True, True, True, False]
    assert [recorded(it) for it in cases] == [("closed", [])] * 4
    idle.ok("PUT", "/holds/later")
    sites.first.run("backup", *ALL)
    assert "only the archive has the legal hold later" in sites.second.refuse("backup", *ALL, "--take-over")
    sites.second.spawn("restore", *ALL, *TRUST).communicate()
    sites.second.run("backup", *ALL, "--take-over")
    assert [recorded(it) for it in cases] == [
        ("closed", ["case-1"]),
        ("dropped", []),
        ("open", []),
        ("closed", ["later"]),
    ]
    held.ok("PUT", "/holds/too-late")
    assert "another site was promoted" in sites.first.refuse("backup", *ALL)


def test_a_drill_changes_nothing_in_the_archive(sites):  # noqa: F811
    purged, dropped, closed = cases = [Case(sites.first) for _ in range(3)]
    purged.write("a")
    close(closed)
    with sites.following("--with-access"):
        sites.back_up(*cases, flags=[*ALL, "--with-access"])
        eventually("the keys", lambda: "keys and grants: as of" in Path("follower.log").read_text())

    def files():
        return {it: it.read_bytes() for it in Path("archive").rglob("*") if it.is_file()}

    before = files()
    sites.second.run("backup", *ALL)
    sites.second.run("collection", "promote", "--all", "--without-archive")
    sites.copy(purged).purge("a")
    sites.copy(dropped).ok("DELETE", "")
    sites.copy(closed).ok("PUT", "/holds/drill")
    assert "still the first site's" in sites.second.refuse("backup", *ALL)
    sites.copy(closed).ok("DELETE", "/holds/drill")
    for _ in range(2):
        sites.second.run("backup", purged.name, "--archive", "own")
    for case in (purged, closed):
        sites.copy(case).ok("DELETE", "")
    sites.second.spawn("backup", *ALL).communicate()
    assert files() == before
    sites.first.run("backup", *ALL)


def test_a_copy_without_the_last_writes_is_restored_only_with_a_flag_and_never_replaces_the_pointer(sites):  # noqa: F811
    case = Case(sites.first)
    case.backup()
    sites.second.run("restore", *ALL, *TRUST)
    case.write("last")
    close(case, "cold")
    sites.first.run("backup", *ALL)
    assert "the last writes" in sites.second.refuse("backup", *ALL)
    sites.copy(case).ok("DELETE", "")
    sites.second.run("backup", *ALL)
    assert recorded(case) == ("elsewhere", [])
    assert "cold" in sites.second.refuse("restore", case.name, *ALL, *TRUST)
    sites.second.run("restore", case.name, *ALL, *TRUST, "--allow-outdated")


@pytest.mark.parametrize("is_by_name", [False, True])
def test_a_promoted_site_records_no_drop_of_a_matter_that_is_closed_elsewhere(sites, is_by_name):  # noqa: F811
    moved, other = Matter(sites.first), Case(sites.first)
    with sites.following():
        sites.back_up(moved, other)
        moved.add("e")
        close(moved, "cold")
        sites.back_up()
        eventually("the drop", lambda: sites.copy(moved).found() == "not_found")
    sites.second.run("collection", "promote", other.name if is_by_name else "--all")
    sites.second.run("backup", *ALL)
    assert recorded(moved) == ("elsewhere", ["case-1"])


def test_a_backup_after_a_force_leaves_all_that_the_log_has_lost(own_cluster):
    opened, held, dropped = cases = [Case(own_cluster, shards=1) for _ in range(3)]
    close(opened)
    close(held)
    own_cluster.new_key("ada", role="read")
    own_cluster.run("backup", *ALL, "--with-access")
    last = dropped.write("seen-by-all")
    eventually("the last node", lambda: dropped.send("GET", "", node=2).json()["snapshot"] == last)
    own_cluster.run("backup", *ALL)
    own_cluster.stop(2)
    own_cluster.run("collection", "open", opened.name)
    opened.write("later")
    held.ok("PUT", "/holds/case-1")
    dropped.ok("DELETE", "")
    own_cluster.run("key", "revoke", "ada")
    own_cluster.run("backup", *ALL)
    replace_disks(own_cluster, 0, 1)
    own_cluster.start(2)
    force_recovery(own_cluster)
    before = {it: it.read_bytes() for it in Path("archive").rglob("*") if it.is_file()}
    said = own_cluster.refuse("backup", *ALL)
    assert all(f"{it.name}: " in said for it in cases)
    assert {it: it.read_bytes() for it in Path("archive").rglob("*") if it.is_file()} == before


def test_a_follower_takes_closings_and_drops_across_a_rotation(sites):  # noqa: F811
    closed, dropped, both, apart = cases = [Case(sites.first) for _ in range(4)]
    closed.write("secret")
    close(both)
    with sites.following():
        sites.back_up(*cases)
    dropped.ok("DELETE", "")
    sites.first.run("backup", *ALL)
    Path("signers.json").write_text(sites.first.run("signers", "--rotate"))
    closed.purge("secret")
    close(closed)
    both.ok("DELETE", "")
    close(apart, "cold")
    with sites.following():
        sites.back_up(*cases)
    assert [sites.copy(it).found() for it in cases] == ["closed", "not_found", "not_found", "closed"]


def test_a_follower_takes_a_drop_under_another_name_of_its_archive(sites):  # noqa: F811
    case = Case(sites.first)
    with sites.following():
        sites.back_up(case)
    case.ok("DELETE", "")
    Path("link").symlink_to("archive")
    with sites.following("--archive", "link"):
        sites.back_up(case)


def test_a_restored_cluster_records_a_drop_in_each_archive_or_says_that_it_has_not(sites):  # noqa: F811
    case = Case(sites.first)
    for archive in ("older", "archive", "newer"):
        case.write(archive)
        case.backup(archive)
    sites.second.run("restore", *ALL, *TRUST)
    sites.copy(case).ok("DELETE", "")
    sites.second.run("backup", "--archive", "older")
    assert "not recorded as dropped" in sites.second.spawn("backup", "--archive", "newer").communicate()[1]
    assert [recorded(case, it)[0] for it in ("older", "newer")] == ["dropped", "open"]
    sites.second.run("backup", "--archive", "newer", "--take-over")
    assert recorded(case, "newer")[0] == "dropped"


def test_a_promotion_that_fails_for_a_new_matter_can_be_repeated(sites):  # noqa: F811
    old, identity = Case(sites.first), ["--identity", "key"]
    Path("key").write_text(SECRET_KEY)
    with sites.following(*identity):
        sites.back_up(old, flags=[*ALL, "--recipient", PUBLIC_KEY])
    new = Case(sites.first)
    new.write("a")
    sites.first.run("backup", *ALL)
    sites.second.refuse("collection", "promote", "--all")
    sites.second.run("collection", "promote", "--all", *identity)
    sites.copy(new).write("b")
    assert sites.copy(new).found() == ["a", "b"]


def test_backups_go_on_naming_an_undone_purge_after_a_closing(sites):  # noqa: F811
    case = Case(sites.first)
    case.write("a")
    case.backup()
    case.purge("a")
    case.drop_and_restore()
    for words in [["collection", "close", case.name], ["backup"]]:
        assert "has undone the purge" in sites.first.spawn(*words, *ALL).communicate()[1]


def test_a_second_site_goes_on_following_through_the_upgrade(previous, tmp_path):
    """The order is the second site's nodes and command, and then the first site's command and nodes."""
    with (
        Cluster(tmp_path / "first", 1, previous) as first,
        Cluster(tmp_path / "second", 3, previous) as second,
    ):
        Path("archive").mkdir()
        pair, programs = Sites(first, second, tmp_path), {first: previous, second: previous}
        for cluster in programs:
            cluster.spawn = lambda *words, it=cluster, **more: Cluster.spawn(
                it, *words, executable=programs[it], **more
            )
        steady, turning, keys = Case(first), Case(first), []

        def check():
            number = len(keys)
            steady.write(str(number))
            first.run("collection", "open" if number % 2 else "close", turning.name, *ALL)
            dropped = Case(first)
            keys.append(first.new_key(f"key-{number}", role="read", filter={"not": {"exists": "mark"}}))
            if number:
                first.run("key", "revoke", f"key-{number - 1}")
            pair.back_up(steady, turning, dropped, flags=[*ALL, "--with-access"])
            dropped.ok("DELETE", "")
            pair.back_up(dropped)

            def statuses():
                url = f"{second.urls[0]}/v1/whoami"
                return [
                    second.http.get(url, headers={"Authorization": f"Bearer {it}"}).status_code for it in keys
                ]

            eventually("the keys", lambda: statuses() == [401] * number + [200])

        with pair.following("--with-access"):
            check()
            for index in range(3):
                second.install(index, PROGRAM)
                second.wait_until_ready()
                check()
        programs[second] = PROGRAM
        with pair.following("--with-access"):
            check()
            programs[first] = PROGRAM
            check()
            check()
            first.install(0, PROGRAM)
            first.wait_until_ready()
            check()
            check()
        second.run("collection", "promote", "--all")
        second.run("backup", *ALL)
        assert pair.copy(steady).found() == steady.found()
