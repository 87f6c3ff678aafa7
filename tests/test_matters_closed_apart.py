"""A matter that is closed into an archive of its own outlasts promotions, upgrades and rotations."""

import json
import shutil
from pathlib import Path

import pytest

from archive_reader import manifest_of
from known_issues import KNOWN_ISSUE, promise
from support import PROGRAM, Cluster, eventually
from test_archives import Case
from test_archives_after_changes import command
from test_disclose import PUBLIC_KEY, SECRET_KEY
from test_forced_recovery import force_without
from test_owners_of_backups import TRUST, close, recorded
from test_runbook import force_recovery, load, replace_disks
from test_second_site import ALL, Sites, sites  # noqa: F401

COLD = ["--archive", "cold"]
SCOPED = {"cluster_by": "matter", "attributes": {"matter": "keyword"}}


def holds(case: Case) -> list[str]:
    return case.ok("GET", "")["holds"]


def close_apart(case: Case, *labels: str) -> None:
    """Its last write is then only in the other archive."""
    case.write("last")
    for label in labels:
        case.ok("PUT", f"/holds/{label}")
    close(case, "cold")


@pytest.mark.parametrize("learns_by", ["following", "following, without the archive", "the promotion"])
@pytest.mark.parametrize("is_released", [False, True])
def test_a_promoted_site_has_the_holds_that_only_the_regular_archive_got(sites, learns_by, is_released):  # noqa: F811
    apart, other = Case(sites.first), Case(sites.first)
    with sites.following():
        sites.back_up(apart, other)
    close_apart(apart)
    Path("cold").rename("unplugged")
    for method in ["PUT", "DELETE"][: 1 + is_released]:
        apart.ok(method, "/holds/case-1")
        sites.first.refuse("backup", *ALL)
        if learns_by != "the promotion":
            # The second write shows that a whole round has passed since the first.
            with sites.following():
                for name in (f"{method}-1", f"{method}-2"):
                    other.write(name)
                    sites.first.refuse("backup", *ALL)
                    eventually("a round", lambda name=name: name in sites.copy(other).found())
    sites.second.run("collection", "promote", "--all", *["--without-archive"] * ("without" in learns_by))
    Path("unplugged").rename("cold")
    sites.second.run("restore", *COLD, *TRUST)
    assert holds(sites.copy(apart)) == ([] if is_released else ["case-1"])


@pytest.mark.parametrize("archive", ["archive", "cold", "new"])
@pytest.mark.parametrize("change, has_followed", [("release", False), ("release", True), ("drop", True)])
def test_a_replaced_site_changes_neither_archive(sites, archive, change, has_followed):  # noqa: F811
    apart, other = Case(sites.first), Case(sites.first)
    with sites.following():
        sites.back_up(apart, other)
    close_apart(apart, "case-1")
    sites.first.run("backup", *ALL)
    if has_followed:
        with sites.following():
            eventually("the drop", lambda: sites.copy(apart).found() == "not_found")
    # A promotion can't shut it out of an archive that is out of reach, but its timer names the regular one.
    away = Path("cold").rename("unplugged" if archive == "archive" else "cold")
    sites.second.run("collection", "promote", "--all")
    away.rename("cold")
    other.ok("DELETE", "")
    apart.ok("DELETE", "/holds/case-1")
    if change == "drop":
        apart.ok("DELETE", "")
    sites.first.spawn("backup", "--archive", archive).communicate()
    assert [recorded(apart), recorded(apart, "cold")] == [("elsewhere", ["case-1"]), ("closed", ["case-1"])]


@pytest.mark.parametrize(
    "change",
    [
        "release",
        "drop",
        *(pytest.param(it, marks=KNOWN_ISSUE) for it in ("release while cut off", "opening")),
    ],
)
def test_a_replaced_site_releases_no_hold_in_an_archive_that_the_promotion_could_not_reach(sites, change):  # noqa: F811
    apart, other = Case(sites.first), Case(sites.first)
    with sites.following():
        sites.back_up(apart, other)
    close_apart(apart, "case-1")
    sites.first.run("backup", *ALL)
    Path("cold").rename("unplugged")
    sites.second.run("collection", "promote", "--all")
    Path("unplugged").rename("cold")
    if change == "opening":
        sites.first.run("collection", "open", apart.name)
        command(sites.first, PROGRAM, "backup", *COLD)
    apart.ok("DELETE", "/holds/case-1")
    if change == "drop":
        apart.ok("DELETE", "")
    if "cut off" in change:
        Path("archive").rename("unplugged")
    for archive in "cold", "new":
        command(sites.first, PROGRAM, "backup", "--archive", archive)
    promise(recorded(apart, "cold") == ("closed", ["case-1"]))
    sites.first.run("backup", *COLD, "--take-over")
    assert recorded(apart, "cold")[1] == []


def test_going_back_shuts_the_second_site_out_of_what_it_has_closed_apart(sites, tmp_path):  # noqa: F811
    apart, other = Case(sites.first), Case(sites.first)
    with sites.following():
        sites.back_up(apart, other)
    sites.second.run("collection", "promote", "--all")
    close_apart(sites.copy(apart), "case-1")
    for case in (apart, other):
        case.ok("DELETE", "")
    back = Sites(sites.second, sites.first, tmp_path / "back")
    with back.following():
        back.back_up(sites.copy(other))
    sites.first.run("collection", "promote", "--all", *TRUST)
    sites.first.run("restore", *COLD, *TRUST)
    sites.copy(apart).ok("DELETE", "/holds/case-1")
    for case in (apart, other):
        sites.copy(case).ok("DELETE", "")
    sites.second.refuse("backup", *ALL)
    assert recorded(apart) == ("elsewhere", ["case-1"])
    apart.ok("PUT", "/holds/case-2")
    sites.first.run("backup", *ALL)
    assert [recorded(apart, it)[1] for it in ("archive", "cold")] == [["case-1", "case-2"]] * 2


@pytest.mark.parametrize("copy", ["a drill", "a drill with its own archive", "a drill of all", "a restore"])
def test_a_promotion_names_a_copy_that_is_no_follower(sites, copy):  # noqa: F811
    left, other = Case(sites.first), Case(sites.first)
    left.write("a")
    with sites.following():
        sites.back_up(left, other)
    names = ["--all"] if copy == "a drill of all" else [left.name]
    sites.second.run("collection", "promote", *names, "--without-archive")
    if copy == "a restore":
        sites.copy(left).ok("DELETE", "")
        sites.second.run("restore", left.name, *ALL, *TRUST)
        left.write("b")
        sites.first.run("backup", *ALL)
    if "own archive" in copy:
        sites.second.run("backup", left.name, "--archive", "own")
    sites.copy(left).purge("a")
    assert f"not promoted: {left.name}" in sites.second.refuse("collection", "promote", "--all").replace(
        f"{other.name}, ", ""
    )
    sites.copy(other).write("promoted")
    sites.second.refuse("backup", *ALL)
    assert "price" in left.archived_text()
    sites.copy(left).drop()
    sites.second.run("restore", left.name, *ALL, *TRUST)
    assert sites.copy(left).found() == left.found()


@pytest.mark.parametrize("has_backup, is_cold", [(True, False), (False, False), (True, True)])
def test_disks_that_take_turns_record_a_closing(sites, has_backup, is_cold):  # noqa: F811
    location = "cold" if is_cold else "archive"
    flags = ["--archive", location]

    def swap(out: str, into: str) -> None:
        Path(location).rename(out)
        Path(into).mkdir(exist_ok=True)
        Path(into).rename(location)

    Case(sites.first)
    case = Case(sites.first) if has_backup else None
    sites.first.run("backup", *flags)
    case = case or Case(sites.first)
    swap("A", "B")
    case.write("last")
    case.ok("PUT", "/holds/case-1")
    sites.first.run("collection", "close", case.name, *flags, "--new-archive")
    swap("B", "A")
    sites.first.run("backup", *flags)
    sites.second.run("restore", *flags, *TRUST)
    assert sites.copy(case).found() == "not_found"
    # A hold is archived only once the disk with the writes has it.
    case.ok("PUT", "/holds/case-2")
    for named in (flags, ["--archive", "third"]):
        assert "its holds have changed" in sites.first.refuse("backup", *named)
    swap("A", "B")
    sites.first.run("backup", "--archive", "third")
    assert recorded(case, location) == ("closed", ["case-1", "case-2"])
    shutil.rmtree(Path(location, case.name))
    assert "its manifest is missing" in sites.first.refuse("backup", *flags)


@pytest.mark.parametrize("change", ["hold", "release", "drop"])
def test_what_the_last_release_records_after_a_way_back_counts(previous, tmp_path, change):
    with Cluster(tmp_path / "old", 2, previous) as cluster, Cluster(tmp_path / "new", nodes=1) as other:

        def by_previous(*words: str) -> None:
            code, said = command(cluster, previous, *words)
            assert code == 0, said

        case = Case(cluster)
        case.write("a")
        by_previous("collection", "close", case.name, *COLD)
        case.ok("PUT", "/holds/first")
        cluster.run("backup", *ALL)
        case.ok(*(("PUT", "/holds/second") if change == "hold" else ("DELETE", "/holds/first")))
        if change == "drop":
            case.ok("DELETE", "")
        by_previous("backup", "--archive", "cold" if change == "drop" else "way-back")
        Path("signers.json").write_text(cluster.run("signers"))
        other.run("restore", *COLD, *TRUST)
        found = Case(other, case.name).send("GET", "").json().get("holds")
        assert found == {"hold": ["first", "second"], "release": [], "drop": None}[change]


def restore_after_a_rotation(sites: Sites, since: str, settings: dict) -> None:  # noqa: F811
    case = Case(sites.first, **settings)
    for name in ("a", "b"):
        case.write(name)
        sites.first.run("backup", *ALL)
    if since == "a hold":
        case.ok("PUT", "/holds/case-1")
    if since == "an attribute":
        case.ok("PATCH", "", {"attributes": {"new": "keyword"}})
    close(case, "cold")
    Path("signers.json").write_text(sites.first.run("signers", "--rotate"))
    sites.first.run("backup", *ALL)
    code, said = command(sites.second, PROGRAM, "restore", *ALL, *TRUST)
    promise(code == 0, said)
    sites.second.run("collection", "open", case.name)
    assert (sites.copy(case).found(), holds(sites.copy(case))) == (["a", "b"], holds(case))


@pytest.mark.parametrize(
    "since, settings",
    [("nothing", {}), ("a hold", {}), ("an attribute", {}), ("nothing", SCOPED), ("a hold", SCOPED)],
)
def test_a_rotation_leaves_the_regular_copy_of_a_matter_that_is_closed_apart_trusted(sites, since, settings):  # noqa: F811
    restore_after_a_rotation(sites, since, settings)


@KNOWN_ISSUE
def test_a_rotation_leaves_a_copy_trusted_whose_scopes_have_gained_an_attribute(sites):  # noqa: F811
    restore_after_a_rotation(sites, "an attribute", SCOPED)


def test_a_closed_matter_that_cannot_be_trusted_keeps_no_open_one_from_its_promotion(sites, tmp_path):  # noqa: F811
    followed = Case(sites.first)
    with sites.following():
        sites.back_up(followed)
    with Cluster(tmp_path / "stranger", nodes=1) as stranger:
        close(closed := Case(stranger))
    assert f"not promoted: {closed.name}" in sites.second.refuse("collection", "promote", "--all")
    sites.copy(followed).write("promoted")


@pytest.mark.parametrize("end", ["close", "drop"])
@pytest.mark.parametrize("is_alone", [False, True])
def test_new_matters_take_the_recipients_of_a_restored_archive(sites, end, is_alone):  # noqa: F811
    ended, *_ = (Case(sites.first) for _ in range(1 if is_alone else 2))
    Path("key").write_text(SECRET_KEY)
    sites.first.run("backup", *ALL, "--recipient", PUBLIC_KEY)
    if end == "close":
        sites.first.run("collection", "close", ended.name, *ALL, "--identity", "key")
    else:
        ended.ok("DELETE", "")
        sites.first.run("backup", *ALL)
    sites.second.run("restore", *ALL, *TRUST, "--identity", "key")
    sites.second.run("backup", *ALL, *["--recipient", PUBLIC_KEY] * is_alone)
    new = Case(sites.second)
    sites.second.run("backup", *ALL)
    assert PUBLIC_KEY in json.dumps(manifest_of(new.folder)["recipients"])


def test_backups_go_on_after_a_force_once_the_lost_hold_is_placed_again(own_cluster):
    held, idle, written = cases = [Case(own_cluster, shards=1) for _ in range(3)]
    last = [it.write("a") for it in cases][-1]
    eventually("the last node", lambda: written.send("GET", "", node=2).json()["snapshot"] == last)
    own_cluster.run("backup", *ALL)
    own_cluster.stop(2)
    held.ok("PUT", "/holds/case-1")
    written.write("lost")
    own_cluster.run("backup", *ALL)
    replace_disks(own_cluster, 0, 1)
    own_cluster.start(2)
    force_recovery(own_cluster)
    assert "only the archive has the legal hold" in own_cluster.refuse("backup", held.name, *ALL)
    held.ok("PUT", "/holds/case-1")
    own_cluster.run("backup", held.name, idle.name, *ALL)
    written.write("another")
    assert "another history" in own_cluster.refuse("backup", written.name, *ALL)


def has_part(data: Path, word: bytes) -> bool:
    """A file that goes meanwhile may have had it."""
    try:
        return any(word in it.read_bytes() for it in data.glob("parts/*"))
    except FileNotFoundError:
        return True


@pytest.mark.parametrize("end", ["close", "drop", "close, then drop", "close without a purge"])
def test_a_salvage_withholds_the_copies_that_missed_a_purge_before_the_end(own_cluster, end):
    case = Case(own_cluster, shards=1)
    case.write("purged", "secret")
    stale = Path(own_cluster.nodes[2]["data"])
    eventually("the copy", lambda: has_part(stale, b"secret"))
    # It thus has the commit note too.
    case.write("kept")
    eventually("the note", lambda: has_part(stale, b"kept"))
    own_cluster.stop(2)
    case.write("late")
    if "without" not in end:
        case.purge("purged")
    if "close" in end:
        close(case, "cold")
    if "drop" in end:
        case.drop()
    live = [Path(it["data"]) for it in own_cluster.nodes[:2]]
    eventually("the deletion", lambda: not any(file for it in live for file in it.glob("shards/*")))
    eventually("the sweep", lambda: not any(has_part(it, b"late") for it in live))
    eventually("the record", lambda: all((it / "ended").exists() for it in live))
    for index in (0, 1):
        own_cluster.stop(index)
    assert "Restore it from its archive" in own_cluster.refuse("salvage", *live, stale, "-o", "salvaged")
    assert any("secret" in it.read_text() for it in Path("salvaged").iterdir()) == ("without" in end)


@pytest.mark.parametrize("location", ["new", "new/beneath"])
def test_a_first_closing_after_an_upgrade_can_be_repeated(previous, tmp_path, location):
    with Cluster(tmp_path / "cluster", 1, previous) as cluster:
        case = Case(cluster)
        case.write("a")
        assert command(cluster, previous, "backup", *ALL)[0] == 0
        cluster.install(0, PROGRAM)
        cluster.wait_until_ready()
        cluster.refuse("collection", "close", "misspelt", "--archive", location)
        close(case, location)
        assert not list(Path("new").rglob(".made*"))


def test_a_bound_of_another_history_stays_refused_after_an_opening(own_cluster):
    cases, _ = load(own_cluster)
    force_without(own_cluster, lambda: cases.write([{"id": "lost"}]))
    own_cluster.run("cluster", "confirm", "holds", "--folder", own_cluster.folder)
    case = Case(own_cluster, cases.name)
    since_lost = {"filter": {"range": {"_written": {"gt": case.write("a") - 1000}}}}
    assert "is of another history" in case.send("POST", "/search", since_lost).text
    close(case)
    own_cluster.run("collection", "open", case.name)
    assert "is of another history" in case.send("POST", "/search", since_lost).text
