"""A restore of a whole archive doesn't bring back a collection that was dropped before the last backup."""

import json
import shutil
from pathlib import Path

import pytest

from archive_reader import manifest_of, newest_record, record_of
from support import Cluster
from test_archives import Case
from test_archives_that_change import lone_node  # noqa: F401

FIXTURES = Path(__file__).parent.parent / "crates/bin/tideline/tests/fixtures"
ALL = ["--archive", "archive"]


@pytest.fixture
def site(tmp_path):
    with Cluster(tmp_path / "site", nodes=1) as cluster:
        yield cluster


@pytest.fixture
def matters(lone_node):  # noqa: F811
    """Two collections that are backed up."""
    both = Case(lone_node), Case(lone_node)
    for case in both:
        case.write("a")
    lone_node.run("backup", *ALL)
    return both


def names(cluster):
    return [it["name"] for it in cluster.http.get(f"{cluster.urls[0]}/v1/collections").json()["collections"]]


def endings(case):
    return [newest_record(case.folder)] if record_of(case.folder)["standing"]["ending"] else []


@pytest.mark.parametrize("backup", ["of all", "of another", "after a rotation", "of a namesake"])
def test_a_dropped_collection_is_restored_only_by_its_name(matters, site, backup):
    (gone, kept), first = matters, matters[0].cluster
    gone.ok("DELETE", "")
    if backup == "after a rotation":
        first.http.post(f"{first.urls[0]}/v1/signers/rotate").raise_for_status()
    if backup == "of a namesake":
        gone.ok("PUT", "", {})
        assert "another history" in first.refuse("backup", *ALL)
    else:
        said = first.run("backup", *ALL, *([kept.name] if backup == "of another" else []))
        assert f"{gone.name}: recorded as dropped" in said
    assert f"{gone.name}: recorded as dropped" in first.run("check-archive", *ALL)
    assert f"{gone.name}: left out" in site.run("restore", *ALL)
    assert names(site) == [kept.name]
    site.run("restore", gone.name, *ALL)
    assert Case(site, gone.name).found() == ["a"]


def test_the_next_backup_clears_the_record_of_a_drop_that_was_undone(matters, site):
    (case, _), first = matters, matters[0].cluster
    case.ok("DELETE", "")
    first.run("backup", *ALL)
    [record] = endings(case)
    stale = record.read_bytes()
    first.run("restore", case.name, *ALL)
    first.run("backup", *ALL)
    assert endings(case) == []
    record.write_bytes(stale)
    site.run("restore", *ALL)
    assert case.name in names(site)


def test_a_cluster_records_no_drop_of_what_another_has_backed_up(matters, site):
    (moved, other), first = matters, matters[0].cluster
    # One of the same name, whose drop is later than all that the archive has.
    namesake = Case(site, other.name)
    namesake.ok("PUT", "", {})
    for number in range(30):
        namesake.write(str(number))
    namesake.ok("DELETE", "")
    site.run("restore", moved.name, *ALL)
    site.run("backup", *ALL)
    moved.ok("DELETE", "")
    first.run("backup", *ALL)
    assert endings(moved) == endings(other) == []


def test_a_second_site_records_its_drop_unless_the_first_goes_on(matters, site):
    case = matters[0]
    site.run("restore", case.name, *ALL)
    Case(site, case.name).ok("DELETE", "")
    site.run("backup", *ALL)
    assert len(endings(case)) == 1
    case.backup()
    site.run("backup", *ALL)
    assert endings(case) == []


def test_a_record_in_doubt_fails_the_restore_and_a_damaged_one_is_replaced(matters, site, monkeypatch):
    (gone, kept), first = matters, matters[0].cluster
    gone.ok("DELETE", "")
    first.http.post(f"{first.urls[0]}/v1/signers/rotate").raise_for_status()
    first.run("backup", *ALL)
    [record] = endings(gone)
    shutil.rmtree(kept.folder)
    monkeypatch.setenv("XDG_STATE_HOME", str(Path("elsewhere").absolute()))
    content = json.loads(record.read_text())
    ending = content["standing"]["ending"]
    assert "a key that nothing here knows" in site.refuse("restore", *ALL)
    assert "left out" in site.run("restore", *ALL, "--signer", ending["signer"])
    ending["signed_at"] = "2001-01-01T00:00:00Z"
    record.write_text(json.dumps(content))
    assert record.name in first.refuse("check-archive", *ALL)
    assert record.name in site.refuse("restore", *ALL, "--signer", ending["signer"])
    first.run("backup", *ALL)
    assert "left out" in site.run("restore", *ALL)
    assert names(site) == [kept.name]


@pytest.mark.parametrize("release", ["0.4", "0.8"])
def test_a_drop_is_recorded_beside_a_backup_of_an_earlier_release(site, release):
    shutil.copytree(FIXTURES / release / "archive", "archive")
    [manifest] = Path("archive").glob("*/manifest.json")
    before, case = manifest.read_bytes(), Case(site, manifest.parent.name)
    restore = ["restore", *ALL, "--signer", json.loads(before)["seal"]["signer"]]
    site.run(*restore)
    for hold in case.ok("GET", "")["holds"]:
        site.run("hold", case.name, hold, "--release")
    site.run("collection", "drop", case.name, "--yes")
    site.spawn("backup", *ALL).communicate()
    assert "left out" in site.run(*restore) and manifest_of(case.folder) == json.loads(before)
    assert before.strip() in newest_record(case.folder).read_bytes()
    site.run(*restore, case.name)


def test_a_second_site_says_truly_what_it_lacks(matters, site):
    case = matters[0]
    site.run("restore", *ALL)
    later = case.write("b")
    refusal = Case(site, case.name).send("POST", "/search", {"snapshot": later}).json()["error"]
    assert "is not in the backup from which" in refusal["message"]
    case.backup()
    assert "restored from an earlier backup" in site.refuse("restore", case.name, *ALL)
