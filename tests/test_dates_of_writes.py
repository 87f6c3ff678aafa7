"""However a write is dated, it is late for whatever has taken it back, and for nothing else."""

import uuid

import pytest

import tideline

SETTINGS = {"attributes": {"matter": "keyword", "privileged": "boolean"}, "cluster_by": "matter", "shards": 1}
MEMO = {"id": "a", "text": "secret", "matter": "m1"}
DATINGS = ["header", "condition", "both"]
LIFTS = {
    "patch": {"patch": [{"id": "a", "set": {"privileged": False}}]},
    "upsert": {"upsert": [{"id": "a", "text": "secret", "attributes": {"matter": "m1"}}]},
}
NEW = {"upsert": [{"id": "b", "attributes": {"matter": "m1"}}]}


@pytest.fixture
def cases(cluster):
    cases = cluster.client().create_collection(uuid.uuid4().hex, **SETTINGS)
    yield cases
    cluster.client().drop_collection(cases.name, keep_purged_in_archives=True)


def status(cluster, cases, write, dating, date):
    headers = {} if dating == "condition" else {"Tideline-Position": str(date)}
    write = write if dating == "header" else write | {"if_unchanged_since": date}
    url = f"{cluster.urls[0]}/v1/collections/{cases.name}/write"
    return cluster.http.post(url, json=write, headers=headers, auth=None).status_code


@pytest.mark.parametrize("is_redacted", [False, True])
@pytest.mark.parametrize("dating", DATINGS)
@pytest.mark.parametrize("lift", LIFTS)
def test_a_write_lifts_no_mark_that_was_loaded_again(cluster, cases, lift, dating, is_redacted):
    date = cases.write([MEMO | {"privileged": True}])
    cases.upload([MEMO | {"privileged": True}], replace=True)
    if is_redacted:
        cases.write([MEMO | {"text": "slip sheet"}])
    status(cluster, cases, LIFTS[lift], dating, date)
    shown = cases.search(filter={"not": {"eq": {"privileged": True}}}, include=["text"]).hits
    assert [it.text for it in shown] == ["slip sheet"] * is_redacted


@pytest.mark.parametrize("dating", DATINGS)
@pytest.mark.parametrize("lift", LIFTS)
def test_a_write_lifts_a_mark_that_nothing_has_taken_back(cluster, cases, lift, dating):
    cases.write([MEMO | {"privileged": True}])
    cases.upload([MEMO | {"privileged": True}], replace=True)
    assert status(cluster, cases, LIFTS[lift], dating, cases.write([{"id": "other", "matter": "m1"}])) == 200


RIVALS = {
    "mark": lambda cases: cases.write(patch=[{"id": "a", "set": {"privileged": True}}]),
    "marked upsert": lambda cases: cases.write([MEMO | {"privileged": True}]),
    "purge": lambda cases: cases.purge(["a"]),
    "purge of the scope": lambda cases: cases.purge(scope="m1"),
}


@pytest.mark.parametrize("dating", ["condition", "both"])
@pytest.mark.parametrize("rival", RIVALS)
def test_a_failed_condition_is_a_conflict_even_if_the_write_is_late(cluster, cases, rival, dating):
    date = cases.write([MEMO])
    RIVALS[rival](cases)
    writes = [*LIFTS.values(), {"delete": ["a"]}]
    assert [status(cluster, cases, it, dating, date) for it in writes] == [409] * 3


@pytest.mark.parametrize("dating", DATINGS)
def test_a_write_refills_no_scope_that_was_purged_since(cluster, cases, dating):
    date = cases.write([MEMO])
    cases.purge(scope="m1")
    assert status(cluster, cases, NEW, dating, date) == 429
    assert status(cluster, cases, NEW, dating, cases.search().snapshot) == 200


@pytest.mark.parametrize("dating", DATINGS)
def test_a_refused_purge_of_a_scope_makes_no_write_late(cluster, cases, dating):
    cases.write([MEMO])
    date = cases.write([MEMO | {"matter": "m2"}])
    with pytest.raises(tideline.Conflict, match="also have a version outside"):
        cases.purge(scope="m1")
    assert status(cluster, cases, NEW, dating, date) == 200


def test_only_the_last_snapshot_of_a_restore_is_no_date_from_before_its_drop(cluster, cases, tmp_path):
    before = cases.write([MEMO])
    cases.purge(scope="m1")
    cluster.run("backup", cases.name, "--archive", tmp_path)
    cluster.client().drop_collection(cases.name)
    cluster.run("restore", cases.name, "--archive", tmp_path)
    assert status(cluster, cases, NEW, "condition", before) == 429
    assert status(cluster, cases, NEW, "condition", cases.search().snapshot) == 200
