"""What holds across a drop and a restore, and for writes that race a purge."""

import json
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from archive_reader import manifest_of
from support import Proxy, eventually
from test_archives import Case

NOTES = {"attributes": {"note": "keyword", "name": "keyword"}}


@pytest.fixture
def case(cluster):
    return Case(cluster, shards=1, **NOTES)


def test_idempotency_keys_outlast_restores_but_only_those_of_restored_writes(case):
    first = case.write("a", idempotency_key="first")
    tagging = {"filter": {"exists": "note"}, "set": {"name": "x"}, "idempotency_key": "tagging"}
    case.ok("POST", "/write", {"patch": [{"id": "a", "set": {"note": "privileged"}}]})
    tagged = case.ok("POST", "/patch", tagging)
    case.backup()
    lost = case.write("b", idempotency_key="lost")
    case.drop_and_restore()
    again = case.write("b", idempotency_key="lost")
    assert again > lost and case.found() == ["a", "b"]

    case.backup()
    case.drop_and_restore()
    assert (case.write("a", idempotency_key="first"), case.write("b", idempotency_key="lost")) == (
        first,
        again,
    )
    assert case.ok("POST", "/patch", tagging) == tagged
    assert case.ok("GET", "/documents/a")["attributes"]["note"] == "privileged"
    assert case.send("POST", "/write", {"delete": ["a"], "idempotency_key": "first"}).status_code == 409

    case.ok("DELETE", "")
    case.ok("PUT", "", {})
    assert case.write("a", idempotency_key="first") > again


def test_idempotency_keys_come_with_an_archive_to_another_cluster(case, own_cluster):
    with ThreadPoolExecutor(16) as pool:
        keys = [f"key{number}" for number in range(1100)]
        numbers = list(pool.map(lambda key: case.write(key, idempotency_key=key), keys))
        case.ok("POST", "/write", {"patch": [{"id": "key0", "set": {"note": "privileged"}}]})
        case.backup()
        shutil.copytree(case.folder, "earlier")
        case.write("lost", idempotency_key="lost")
        # This stands for a backup that is interrupted just before it replaces the manifest.
        case.backup()
        shutil.copytree("earlier", case.folder, dirs_exist_ok=True)
        own_cluster.run("restore", "--archive", "archive")
        elsewhere = Case(own_cluster, case.name)
        assert list(pool.map(lambda key: elsewhere.write(key, idempotency_key=key), keys)) == numbers
    again = elsewhere.write("lost", idempotency_key="lost")
    assert elsewhere.ok("GET", "/documents/lost")

    elsewhere.backup()
    case.drop_and_restore()
    assert [case.write(key, idempotency_key=key) for key in ("key0", "lost")] == [numbers[0], again]
    assert case.ok("GET", "/documents/key0")["attributes"]["note"] == "privileged"


def test_a_restore_takes_no_damaged_keys_and_none_that_have_ended(case, own_cluster):
    first = case.write("a", idempotency_key="key")

    def age(path, _, answer):
        for key in answer["keys"] if "/idempotency" in path else []:
            key["ends_at"] -= 27 * 3600
        return answer

    with Proxy(case.cluster, age) as proxy:
        assert case.backup_through(proxy).returncode == 0
    own_cluster.run("restore", "--archive", "archive")
    assert Case(own_cluster, case.name).write("a", idempotency_key="key") > first

    case.backup()
    case.ok("DELETE", "")
    [file] = case.keys_files()
    file.write_bytes(file.read_bytes()[:-1])
    refusal = case.cluster.refuse("restore", "--archive", "archive")
    assert file.name in refusal and "--without-idempotency-keys" in refusal
    case.cluster.run("restore", "--archive", "archive", "--without-idempotency-keys")
    assert case.write("a", idempotency_key="key") > first


def test_the_archive_of_another_cluster_inherits_no_keys_of_a_namesake(case, own_cluster):
    # The other cluster's seal must fall within the life of a collection of that name here.
    twin = Case(own_cluster, case.name)
    twin.ok("PUT", "", {})
    twin.write("theirs", idempotency_key="key")
    Case(case.cluster).backup("ahead")
    for _ in range(50):
        case.write("ours")
    case.backup()
    own_cluster.run("restore", "--archive", "ahead")
    through = manifest_of(case.folder)["seal"]["through"]
    while twin.write("later") <= through:
        pass
    twin.drop_and_restore()
    twin.write("theirs", idempotency_key="key")
    assert twin.found() == ["ours", "theirs"]


def test_a_lost_snapshot_stays_lost_through_further_restores_on_any_cluster(case, own_cluster):
    kept = case.write("a")
    case.backup()
    lost = case.write("b")
    for _ in range(2):
        case.drop_and_restore()
        assert (case.found(kept), case.found(lost)) == (["a"], "snapshot_purged")
        case.backup()
    own_cluster.run("restore", "--archive", "archive")
    elsewhere = Case(own_cluster, case.name)
    assert (elsewhere.found(kept), elsewhere.found(lost)) == (["a"], "snapshot_purged")


def test_a_snapshot_from_before_the_creation_is_empty_after_a_restore_unless_a_namesake_had_it(case):
    first = case.write("a")
    assert case.found(1) == []
    case.backup()
    case.drop_and_restore()
    assert case.found(1) == []

    case.ok("DELETE", "")
    case.ok("PUT", "", {})
    case.backup("second")
    case.drop_and_restore("second")
    assert case.found(first) == "snapshot_purged"


def test_a_deleted_document_can_not_be_patched_just_after_a_restore(case):
    case.write("a", "price " * 200_000)
    case.backup()
    case.ok("POST", "/write", {"delete": ["a"]})
    case.backup()
    case.ok("DELETE", "")
    case.cluster.run("restore", "--archive", "archive", "--shards", 1)
    # A replica applies the large write at once, and puts the small one off for a second.
    for _ in range(10):
        assert case.send("POST", "/write", {"patch": [{"id": "a", "set": {"note": "x"}}]}).status_code == 404
        time.sleep(0.05)


@pytest.mark.parametrize("batches", [1, 2])
def test_a_node_opens_no_restore_with_an_erasure_that_no_purge_explains(case, batches):
    case.write("a")
    early = case.ok("GET", "/seal")
    case.write("b")
    seal = case.ok("GET", "/seal")
    case.purge("a")
    writes = case.ok("GET", f"/history?after=0&through={seal['last_write']}")["writes"]
    case.drop()
    case.ok("PUT", "/restore", {"seal": seal})
    if batches == 2:
        case.ok("POST", "/restore", {"writes": writes[:1], "chain": early["chain"]})

    def send_last():
        answer = case.send("POST", "/restore", {"writes": writes, "chain": seal["chain"]}).json()
        return not answer.get("error", {}).get("retryable") and json.dumps(answer)

    assert "no purge explains it" in eventually("an answer", send_last)
    assert case.found() == "conflict"
    case.ok("DELETE", "")


@pytest.mark.parametrize("route", ["/write", "/patch"])
def test_a_patch_that_races_a_purge_is_erased_or_refused(case, route):
    names = [f"d{number}" for number in range(150)]
    case.ok("POST", "/write", {"upsert": [{"id": name, "attributes": {"name": name}} for name in names]})
    with ThreadPoolExecutor(1) as pool:
        for place, name in enumerate(names):
            edit = {"set": {"note": "secret"}}
            body = (
                {"patch": [{"id": name, **edit}]}
                if route == "/write"
                else {"filter": {"eq": {"name": name}}, **edit}
            )
            patch = pool.submit(case.send, "POST", route, body)
            time.sleep(place % 2 / 1000)
            assert case.send("POST", "/purge", {"ids": [name]}, node=place % 3).status_code == 200
            assert patch.result().status_code in (200, 404, 503)
    case.backup()
    assert "secret" not in case.archived_text()


def test_a_page_of_history_does_not_grow_with_the_number_of_shards(cluster):
    case = Case(cluster, shards=256, replicas=1)
    numbers = [case.write(f"d{number}", "price".ljust(3 << 20)) for number in range(10)]
    after, seen = 0, []
    while after < numbers[-1]:
        page = case.ok("GET", f"/history?after={after}&through={numbers[-1]}")
        assert len(page["writes"]) <= 5
        after, seen = page["through"], seen + [write["number"] for write in page["writes"]]
    assert seen == numbers
    case.ok("DELETE", "")


@pytest.mark.parametrize("has_news", [False, True])
def test_a_drop_during_a_backup_takes_no_keys_out_of_the_archive(cluster, has_news):
    case = Case(cluster, shards=1)
    first = case.write("a", idempotency_key="first")
    case.backup()
    if has_news:
        case.write("b")

    def drop(path, _, answer):
        if ("/backup/page" if has_news else "/seal") in path:
            seen.append(path)
            # The first page is that of the archive's last write.
            if len(seen) == 1 + has_news:
                case.ok("DELETE", "")
        return answer

    seen = []
    with Proxy(case.cluster, drop) as proxy:
        assert (case.backup_through(proxy).returncode == 0) == has_news
    assert case.keys_files()
    case.cluster.run("restore", case.name, "--archive", "archive")
    assert case.write("a", idempotency_key="first") == first


def test_a_backup_takes_no_keys_from_a_collection_that_replaces_its_own(case):
    case.write("a", idempotency_key="first")
    case.backup()
    seals = []

    def replace(path, _, answer):
        if path.endswith("/seal") and not seals:
            seals.append(answer)
            case.ok("DELETE", "")
            case.ok("PUT", "", {})
        return answer

    with Proxy(case.cluster, replace) as proxy:
        assert "was replaced during the backup" in case.backup_through(proxy).stderr
    assert case.keys_files()
