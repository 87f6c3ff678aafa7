"""Endings and only copies outlast a second promotion, a force, a lost archive and a salvage."""

import shutil
from pathlib import Path

import pytest

from archive_reader import manifest_of
from known_issues import KNOWN_ISSUE, promise
from support import PROGRAM, Cluster, eventually
from test_archives import Case
from test_archives_after_changes import command, must
from test_matters_closed_apart import COLD, close_apart, holds
from test_owners_of_backups import TRUST, close, recorded
from test_runbook import force_recovery, replace_disks
from test_second_site import ALL, Sites, sites  # noqa: F401


def lose_the_majority(cluster: Cluster) -> None:
    replace_disks(cluster, 0, 1)
    cluster.start(2)
    force_recovery(cluster)


def wait_for_last_node(case: Case, write: int) -> None:
    eventually("the last node", lambda: case.send("GET", "", node=2).json()["snapshot"] == write)


@pytest.mark.parametrize("promotes_the_rest", [True, False])
def test_a_drop_between_two_promotions_is_recorded(sites, promotes_the_rest):  # noqa: F811
    early, other = Case(sites.first), Case(sites.first)
    with sites.following():
        sites.back_up(early, other)
    sites.second.run("collection", "promote", early.name)
    sites.copy(early).ok("DELETE", "")
    sites.second.run("collection", "promote", "--all" if promotes_the_rest else other.name)
    sites.second.run("backup", *ALL)
    assert recorded(early) == ("dropped", [])


@pytest.mark.parametrize("was_killed", [True, False])
def test_a_drop_between_two_promotions_is_recorded_after_going_back(sites, tmp_path, was_killed):  # noqa: F811
    early, other = cases = [Case(sites.first) for _ in range(2)]
    with sites.following():
        sites.back_up(*cases)
    if was_killed:
        Path("archive/.promoted.0000000000000007-0123456789abcdef").touch()
    sites.second.run("collection", "promote", "--all")
    for case in cases:
        case.ok("DELETE", "")
    back = Sites(sites.second, sites.first, tmp_path / "back")
    with back.following():
        back.back_up(*map(sites.copy, cases))
    sites.first.run("collection", "promote", early.name, *TRUST)
    early.ok("DELETE", "")
    sites.first.run("collection", "promote", "--all", *TRUST)
    sites.first.run("backup", *ALL)
    assert [recorded(early), recorded(other)] == [("dropped", []), ("open", [])]


@pytest.mark.parametrize("has_other_disk", [True, False])
def test_a_backup_misses_a_restored_matters_only_copy_although_disks_take_turns(sites, has_other_disk):  # noqa: F811
    close(case := Case(sites.first))
    sites.second.run("restore", *ALL, *TRUST)
    sites.second.run("backup", *ALL)
    if has_other_disk:
        Path("archive").rename("home")
        command(sites.second, PROGRAM, "backup", *ALL, "--new-archive")
        Path("archive").rename("other")
        Path("home").rename("archive")
    shutil.rmtree(case.folder)
    assert "its manifest is missing" in sites.second.refuse("backup", *ALL)


def test_a_new_archive_in_place_of_a_lost_one_names_the_matters_that_were_closed_there(sites):  # noqa: F811
    Case(sites.first)
    close(case := Case(sites.first))
    shutil.rmtree("archive")
    assert "--new-archive" in sites.first.refuse("backup", *ALL)
    said = sites.first.refuse("backup", *ALL, "--new-archive")
    assert f"{case.name}: it was closed into the archive that this one replaces" in said


@pytest.mark.parametrize("first_use", ["backup", "closing"])
def test_every_backup_misses_a_matter_whose_archive_was_lost_and_replaced(sites, first_use):  # noqa: F811
    other = Case(sites.first)
    close(case := Case(sites.first))
    shutil.rmtree("archive")
    if first_use == "backup":
        sites.first.refuse("backup", *ALL, "--new-archive")
    else:
        sites.first.run("collection", "close", other.name, *ALL, "--new-archive")
    for _ in range(2):
        assert f"{case.name}: it was closed into the archive" in sites.first.refuse("backup", *ALL)
    case.ok("DELETE", "")
    sites.first.run("backup", *ALL)


@pytest.mark.parametrize("past", ["closed", "restored", "restored and closed again", "promoted"])
def test_a_closed_matter_lets_disks_take_turns_and_is_missed_on_its_own(sites, past):  # noqa: F811
    def swap(out: str, into: str) -> None:
        Path("archive").rename(out)
        Path(into).mkdir(exist_ok=True)
        Path(into).rename("archive")

    close(case := Case(sites.first))
    cluster = sites.first if past == "closed" else sites.second
    if past == "promoted":
        with sites.following():
            sites.back_up(case)
        cluster.run("collection", "promote", "--all")
    elif past != "closed":
        cluster.run("restore", *ALL, *TRUST)
    cluster.run("backup", *ALL)
    if "again" in past:
        close(sites.copy(case))
    swap("A", "B")
    assert "--takes-turns" in cluster.refuse("backup", *ALL, "--new-archive")
    for out, into in ["BA", "AB"]:
        cluster.run("backup", *ALL, "--takes-turns")
        cluster.run("backup", *ALL)
        swap(out, into)
    cluster.run("backup", *ALL)
    # The word is of the disks that there were, and not of their replacements.
    swap("B", "C")
    assert case.name in cluster.refuse("backup", *ALL, "--new-archive")
    swap("C", "A")
    shutil.rmtree(case.folder)
    assert "its manifest is missing" in cluster.refuse("backup", *ALL)


@KNOWN_ISSUE
def test_a_matter_is_closed_apart_again_after_going_back(sites, tmp_path):  # noqa: F811
    apart, other = Case(sites.first), Case(sites.first)
    with sites.following():
        sites.back_up(apart, other)
    close_apart(apart)
    sites.first.run("backup", *ALL)
    sites.second.run("collection", "promote", "--all")
    sites.second.run("restore", *COLD, *TRUST)
    sites.second.run("collection", "open", apart.name)
    sites.copy(apart).write("more")
    for case in (apart, other):
        case.ok("DELETE", "")
    back = Sites(sites.second, sites.first, tmp_path / "back")
    with back.following():
        back.back_up(sites.copy(apart), sites.copy(other))
    sites.first.run("collection", "promote", "--all", *TRUST)
    code, said = command(sites.first, PROGRAM, "collection", "close", apart.name, *COLD)
    promise(code == 0, said)


@pytest.mark.parametrize("trusts_the_lost_site", [True, pytest.param(False, marks=KNOWN_ISSUE)])
def test_a_rebuilt_site_is_promoted_beside_a_held_matter_that_stayed_apart(
    sites,  # noqa: F811
    tmp_path,
    trusts_the_lost_site,
):
    apart, other = Case(sites.first), Case(sites.first)
    with sites.following():
        sites.back_up(apart, other)
    close_apart(apart)
    # Only the regular archive has this hold.
    Path("cold").rename("unplugged")
    apart.ok("PUT", "/holds/case-1")
    sites.first.refuse("backup", *ALL)
    sites.second.run("collection", "promote", "--all")
    Path("unplugged").rename("cold")
    lost_key = ["--signer", manifest_of(apart.folder)["seal"]["signer"]]
    with Cluster(tmp_path / "rebuilt", nodes=1) as rebuilt:
        back = Sites(sites.second, rebuilt, tmp_path / "back")
        with back.following():
            back.back_up(sites.copy(other))
        trust = [*TRUST, *lost_key * trusts_the_lost_site]
        code, said = command(rebuilt, PROGRAM, "collection", "promote", "--all", *trust)
        promise(code == 0, said)
        rebuilt.run("restore", *COLD, *lost_key)
        assert holds(Case(rebuilt, apart.name)) == ["case-1"]


def test_a_hold_that_is_released_after_an_opening_does_not_return(sites):  # noqa: F811
    apart, other = Case(sites.first), Case(sites.first)
    with sites.following():
        sites.back_up(apart, other)
        close_apart(apart, "case-1")
        sites.first.run("backup", *ALL)
        eventually("the drop", lambda: sites.copy(apart).found() == "not_found")
        sites.first.run("collection", "open", apart.name)
        apart.ok("DELETE", "/holds/case-1")
        sites.back_up(apart)
    sites.second.run("collection", "promote", "--all")
    assert holds(sites.copy(apart)) == []


@pytest.mark.parametrize("is_promoted", [True, False])
def test_a_backup_after_a_force_keeps_the_record_that_the_last_writes_are_elsewhere(tmp_path, is_promoted):
    with Cluster(tmp_path / "first", nodes=1) as first, Cluster(tmp_path / "second") as cluster:
        case = Case(first if is_promoted else cluster, shards=1)
        if is_promoted:
            Path("archive").mkdir()
            sites = Sites(first, cluster, tmp_path)  # noqa: F811
            with sites.following("--replicas", "3"):
                sites.back_up(case)
            cluster.run("collection", "promote", "--all")
            case = sites.copy(case)
        wait_for_last_node(case, case.write("a"))
        cluster.stop(2)
        Case(cluster, shards=1)
        cluster.run("backup", *ALL)
        close_apart(case)
        cluster.run("backup", *ALL)
        assert recorded(case) == ("elsewhere", [])
        lose_the_majority(cluster)
        command(cluster, PROGRAM, "backup", case.name, *ALL)
        assert recorded(case) == ("elsewhere", [])


def test_a_timer_that_is_refused_after_a_force_leaves_the_lost_receipts_verifiable(own_cluster):
    idle, written = cases = [Case(own_cluster, shards=1) for _ in range(2)]
    wait_for_last_node(written, [it.write("a") for it in cases][-1])
    own_cluster.run("backup", *ALL)
    own_cluster.stop(2)
    written.write("lost")
    search = {"collections": [it.name for it in cases], "text": "price"}
    Path("answer.json").write_text(
        own_cluster.http.post(f"{own_cluster.urls[0]}/v1/search", json=search).text
    )
    Path("signers.json").write_text(own_cluster.run("signers"))
    own_cluster.run("backup", *ALL)
    lose_the_majority(own_cluster)
    own_cluster.run("verify", "answer.json", *ALL, *TRUST)
    assert "another history" in own_cluster.refuse("backup", *ALL)
    code, said = command(own_cluster, PROGRAM, "verify", "answer.json", *ALL, *TRUST)
    assert code == 0, said


@pytest.mark.parametrize("is_closed", [True, False])
def test_quarantined_writes_are_salvaged_after_their_matter_is_closed(own_cluster, is_closed):
    case = Case(own_cluster, shards=1)
    wait_for_last_node(case, case.write("junk"))
    own_cluster.stop(2)
    case.write("lost", "irreplaceable")
    # This disk keeps its documents, and loses its log.
    for index in (0, 1):
        own_cluster.stop(index)
    shutil.rmtree(Path(own_cluster.nodes[0]["data"], "log"))
    own_cluster.wipe(1)
    for index in range(3):
        own_cluster.start(index)
    force_recovery(own_cluster)
    data = Path(own_cluster.nodes[0]["data"])
    eventually("the quarantine", lambda: list(data.glob("*/*.kept")))
    own_cluster.run("cluster", "confirm", "holds", "--folder", own_cluster.folder)
    case.write("kept")
    case.purge("junk")
    eventually("the erasure", lambda: not case.ok("GET", "").get("erasing"))
    if is_closed:
        close(case)
        eventually("the deletion", lambda: all(it.suffix == ".kept" for it in data.glob("shards/*")))
    own_cluster.stop(0)
    command(own_cluster, PROGRAM, "salvage", data, "-o", "salvaged")
    assert any("irreplaceable" in it.read_text() for it in Path("salvaged").iterdir())


def test_a_promotion_advises_no_drop_of_the_only_sound_copy(sites):  # noqa: F811
    damaged, other = Case(sites.first), Case(sites.first)
    damaged.write("a")
    with sites.following():
        sites.back_up(damaged, other)
    damaged.write("b")
    sites.first.run("backup", *ALL)
    for run in damaged.runs():
        run.write_bytes(run.read_bytes()[:-9])
    sites.second.refuse("collection", "promote", "--all")
    sites.second.run("collection", "promote", damaged.name, "--without-archive")
    sites.copy(damaged).write("acknowledged")
    _, said = command(sites.second, PROGRAM, "collection", "promote", "--all")
    assert "If clients have written to it, keep it" in said, said
    sites.second.run("backup", damaged.name, "--archive", "new")


def test_a_second_site_follows_the_backups_that_go_on_after_a_force(own_cluster, tmp_path):
    held, idle = cases = [Case(own_cluster, shards=1) for _ in range(2)]
    wait_for_last_node(idle, [it.write("a") for it in cases][-1])
    own_cluster.run("backup", *ALL)
    with Cluster(tmp_path / "second", nodes=1) as second:
        sites = Sites(own_cluster, second, tmp_path)  # noqa: F811
        with sites.following("--replicas", "1"):
            own_cluster.stop(2)
            held.ok("PUT", "/holds/case-1")
            sites.back_up(held, idle)
            lose_the_majority(own_cluster)
            held.ok("PUT", "/holds/case-1")
            own_cluster.run("backup", *ALL)
            for case in cases:
                case.write("b")
            sites.back_up(held, idle)
        second.run("collection", "promote", "--all")
        assert (sites.copy(held).found(), holds(sites.copy(held))) == (["a", "b"], ["case-1"])


@pytest.mark.parametrize("flags", [pytest.param([], marks=KNOWN_ISSUE), ["--without-archive"]])
def test_a_rehearsal_on_a_copy_of_the_archive_leaves_the_real_separate_one_alone(sites, flags):  # noqa: F811
    apart, other = Case(sites.first), Case(sites.first)
    sites.first.run("backup", *ALL)
    close_apart(apart)
    sites.first.run("backup", *ALL)
    shutil.copytree("archive", "copy")
    with sites.following("--archive", "copy"):
        eventually("the follower", lambda: sites.copy(other).found() == [])
    sites.second.run("collection", "promote", "--all", *flags)
    apart.ok("PUT", "/holds/case-1")
    code, said = command(sites.first, PROGRAM, "backup", *ALL)
    promise(code == 0, said)
    assert recorded(apart, "cold") == ("closed", ["case-1"])


@pytest.mark.parametrize("has_lost", ["nothing", "a write", "a hold"])
def test_the_keys_are_taken_from_a_clusters_own_archive_after_a_force(own_cluster, has_lost):
    case, words = Case(own_cluster, shards=1), [*ALL, "--with-access"]
    wait_for_last_node(case, case.write("a"))
    own_cluster.stop(2)
    own_cluster.run("key", "create", "reader", "--role", "read", "--collections", case.name)
    if has_lost == "a write":
        case.write("b")
    if has_lost == "a hold":
        case.ok("PUT", "/holds/case-1")
    own_cluster.run("backup", *words)
    lose_the_majority(own_cluster)
    code, said = command(own_cluster, PROGRAM, "restore", *words)
    assert (code == 0) == (has_lost == "nothing"), said
    assert "reader" in own_cluster.run("key", "list")


@pytest.mark.parametrize("is_named", [True, False])
def test_nodes_of_0_9_are_given_nothing_of_a_closed_matter(previous, tmp_path, is_named):
    with (
        Cluster(tmp_path / "first", 1, previous) as first,
        Cluster(tmp_path / "second", 1, previous) as second,
    ):
        closed, other = Case(first), Case(first)
        closed.ok("PUT", "/holds/case-1")
        must(first, previous, "collection", "close", closed.name, *ALL)
        must(first, previous, "backup", *ALL)
        Path("signers.json").write_text(first.http.get(f"{first.urls[0]}/v1/signers").text)
        words = ["restore", *[closed.name, other.name] * is_named, *ALL, *TRUST]
        code, said = command(second, PROGRAM, *words)
        assert code == 1 and "Upgrade them first" in said, said
        assert [Case(second, it.name).found() for it in (closed, other)] == ["not_found", []]
        must(second, previous, "restore", closed.name, *ALL, *TRUST)
        assert holds(Case(second, closed.name)) == ["case-1"]


@pytest.mark.parametrize("trust", ["list", "key"])
def test_a_whole_restore_leaves_out_what_an_earlier_cluster_has_dropped(sites, tmp_path, trust):  # noqa: F811
    dropped, kept = sorted((Case(sites.first) for _ in range(2)), key=lambda it: it.name)
    sites.first.run("backup", *ALL)
    sites.second.run("restore", *ALL, *TRUST)
    sites.copy(dropped).ok("DELETE", "")
    with Cluster(tmp_path / "third", 1) as third, Cluster(tmp_path / "fourth", 1) as fourth:
        sites.second.run("backup", *ALL)
        Sites(sites.second, third, tmp_path / "3")
        third.run("restore", *ALL, *TRUST)
        third.run("backup", *ALL)
        Sites(third, fourth, tmp_path / "4")
        flags = TRUST if trust == "list" else ["--signer", manifest_of(kept.folder)["seal"]["signer"]]
        fourth.run("restore", *ALL, *flags)
        assert [Case(fourth, it.name).found() for it in (dropped, kept)] == ["not_found", []]
