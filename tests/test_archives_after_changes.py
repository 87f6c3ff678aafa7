"""Archives around an upgrade, a way back and a restore, and the holds that they keep."""

import itertools
import json
import resource
import secrets
import shutil
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pytest

from known_issues import KNOWN_ISSUE, promise
from support import PROGRAM, TIMEOUT_S, Cluster, Proxy, eventually
from test_archives import Case, refuse_to_sign
from test_disclose import PUBLIC_KEY, SECRET_KEY


def command(cluster, program, *words):
    """Its exit code, and all that it has said."""
    child = cluster.spawn(*words, executable=program)
    said = "".join(child.communicate(timeout=TIMEOUT_S))
    return child.returncode, said


def must(cluster, program, *words):
    code, said = command(cluster, program, *words)
    assert code == 0, said


def install(cluster, program, *indices):
    for index in indices:
        cluster.install(index, program)
        cluster.wait_until_ready()


def wait_for_version_8(cluster):
    eventually("version 8", lambda: "version 8" in cluster.run("status").splitlines()[0])


def test_a_matter_that_was_closed_after_going_back_opens_after_the_upgrade(previous, tmp_path):
    with Cluster(tmp_path / "cluster", 3, previous) as cluster:
        case, backup = Case(cluster, shards=1), ["backup", "--archive", "archive"]
        case.write("a")
        must(cluster, previous, *backup)
        install(cluster, PROGRAM, 0)
        case.write("b")
        must(cluster, PROGRAM, *backup)
        install(cluster, previous, 0)
        if "delete this manifest" in command(cluster, previous, *backup)[1]:
            (case.folder / "manifest.json").unlink()
        case.write("c")
        must(cluster, previous, "collection", "close", case.name, "--archive", "archive")
        install(cluster, PROGRAM, 0, 1, 2)
        _, said = command(cluster, PROGRAM, "collection", "open", case.name, "--without-idempotency-keys")
        promise(case.found() == ["a", "b", "c"], said)


def test_a_closed_matter_of_0_9_is_moved_into_the_regular_archive(previous, tmp_path):
    with Cluster(tmp_path / "cluster", 1, previous) as cluster:
        case = Case(cluster, shards=1)
        case.write("a")
        must(cluster, previous, "backup", "--archive", "archive")
        case.write("last")
        must(cluster, previous, "collection", "close", case.name, "--archive", "cold")
        install(cluster, PROGRAM, 0)
        must(cluster, PROGRAM, "backup", "--archive", "archive")
        shutil.copytree(Path("cold", case.name), case.folder, dirs_exist_ok=True)
        code, said = command(cluster, PROGRAM, "collection", "close", case.name, "--archive", "archive")
        promise(code == 0, said)
        shutil.rmtree("cold")
        cluster.run("backup", "--archive", "archive")
        cluster.run("check-archive", "--archive", "archive")
        cluster.run("collection", "open", case.name)
        assert case.found() == ["a", "last"]


def test_an_older_manifest_in_the_place_of_the_stub_does_not_count(previous, tmp_path):
    with Cluster(tmp_path / "cluster", 1, previous) as cluster:
        case = Case(cluster, shards=1)
        case.write("a")
        must(cluster, previous, "backup", "--archive", "archive")
        shutil.copytree(case.folder, "older")
        install(cluster, PROGRAM, 0)
        case.write("b")
        cluster.run("backup", "--archive", "archive")
        shutil.copytree("older", case.folder, dirs_exist_ok=True)
    with Cluster(tmp_path / "other", 1) as other:
        other.run("restore", "--archive", "archive")
        assert Case(other, case.name).found() == ["a", "b"]


@pytest.mark.parametrize("past", ["a restore", "a failed backup"])
def test_a_drop_waits_for_a_backup_that_has_erased_the_purge(tmp_path, past):
    with Cluster(tmp_path / "cluster", 1) as cluster:
        case = Case(cluster, shards=1)
        case.write("a", "secret")
        case.backup()
        if past == "a restore":
            case.drop_and_restore()
        case.purge("a")
        if past == "a failed backup":
            with Proxy(cluster, refuse_to_sign) as proxy:
                assert case.backup_through(proxy).returncode == 1
        code, said = command(cluster, PROGRAM, "collection", "drop", case.name, "--yes")
        promise(code != 0 or "secret" not in case.archived_text(), said)


def test_the_way_back_has_the_closed_matters(previous, tmp_path):
    with Cluster(tmp_path / "cluster", 1, previous) as cluster:
        case = Case(cluster, shards=1)
        case.write("a")
        must(cluster, previous, "collection", "close", case.name, "--archive", "cold")
        must(cluster, previous, "backup", "--archive", "way-back")
        install(cluster, PROGRAM, 0)
        for label in "case-1", "case-2":
            case.ok("PUT", f"/holds/{label}")
            must(cluster, PROGRAM, "backup", "--archive", "archive")
        must(cluster, PROGRAM, "check-archive", "--archive", "cold")
    with Cluster(tmp_path / "old-again", 1, previous) as cluster:
        said = [
            command(cluster, previous, "restore", case.name, "--archive", it) for it in ("way-back", "cold")
        ]
        found = Case(cluster, case.name).found()
        promise(found == ["a"], said)
    for program in previous, PROGRAM:
        with Cluster(tmp_path / secrets.token_hex(4), 1, program) as cluster:
            must(cluster, program, "restore", "--archive", "cold")
            assert Case(cluster, case.name).ok("GET", "")["holds"] == ["case-1", "case-2"]


def test_a_second_site_goes_on_saving_its_own_keys_after_the_upgrade(previous, tmp_path):
    with (
        Cluster(tmp_path / "first", 1, previous) as first,
        Cluster(tmp_path / "second", 1, previous) as second,
    ):
        followed, _ = Case(first, shards=1), Case(second, shards=1)
        secret, own = second.new_key("ada", role="read"), ["--archive", "own", "--with-access"]
        must(first, previous, "backup", "--archive", "archive", "--with-access")
        must(second, previous, "backup", *own)
        install(second, PROGRAM, 0)
        wait_for_version_8(second)
        with second.spawn("restore", "--archive", "archive", "--follow", "--with-access") as follower:
            next(line for line in follower.stdout if "keys and grants" in line)
            eventually("the follower", lambda: Case(second, followed.name).found() == [])
            follower.kill()
        second.run("key", "revoke", "ada")
        said = second.run("backup", *own)
    with Cluster(tmp_path / "third", 1) as third:
        third.run("restore", *own)
        answer = third.http.get(f"{third.urls[0]}/v1/whoami", headers={"Authorization": f"Bearer {secret}"})
        promise(answer.status_code == 401, said)


PASTS = [
    "an upgrade",
    "an upgrade, and a backup elsewhere",
    "a restore",
    "a restore from 0.9.0",
    "following",
    "another spelling",
    "a link that is new",
    "a link that is left out",
    "a folder beside it",
]


@pytest.mark.parametrize("location", ["mount", "mount/archive"])
@pytest.mark.parametrize("past", PASTS)
def test_a_missing_mount_gets_no_plain_archive(previous, tmp_path, past, location):
    Path("key").write_text(SECRET_KEY)
    Path(location).mkdir(parents=True)
    Path("link").symlink_to("mount")
    linked, program = (
        location.replace("mount", "link"),
        previous if "upgrade" in past or "0.9" in past else PROGRAM,
    )
    with Cluster(tmp_path / "first", 1, program) as cluster, Cluster(tmp_path / "second", 1) as other:
        case, used = Case(cluster, shards=1), linked if past == "a link that is left out" else location
        case.write("a", "secret")
        must(cluster, program, "backup", "--archive", used, "--recipient", PUBLIC_KEY)
        reading = ["--archive", location, "--identity", "key"]
        if "upgrade" in past:
            install(cluster, PROGRAM, 0)
            wait_for_version_8(cluster)
        elif "restore" in past:
            cluster = other
            cluster.run("restore", *reading)
        elif past == "following":
            cluster = other
            with cluster.spawn("restore", "--follow", *reading) as follower:
                eventually("the follower", lambda: Case(other, case.name).found() == ["a"])
                follower.kill()
            cluster.run("collection", "promote", "--all", "--without-archive")
        others = {
            "another spelling": f"first/../{location}",
            "a link that is new": linked,
            "a folder beside it": "mount/cold",
        }
        location, attempts = (
            others.get(past, location),
            [["collection", "close", case.name, "--identity", "key"]],
        )
        if "elsewhere" in past:
            cluster.run("backup", "--archive", "elsewhere")
        else:
            attempts.append(["backup"])
        Path("mount").rename("unmounted")
        Path("mount").mkdir()
        # The first attempt leaves empty folders, which must not help the next.
        for words in attempts * 2:
            assert "Is it mounted?" in cluster.refuse(*words, "--archive", location)
        assert not [it for it in Path("mount").rglob("*") if it.is_file()]
        cluster.run(*attempts[0], "--archive", location, "--new-archive")


@pytest.mark.parametrize("stray", ["NOT_MOUNTED", "cold/.keep", "daily/README", "logs/backup.log"])
def test_a_stray_file_hides_no_missing_mount(own_cluster, stray):
    cluster, case = own_cluster, Case(own_cluster, shards=1)
    case.write("a", "secret")
    cluster.run("backup", "--archive", "mount/daily", "--recipient", PUBLIC_KEY)
    Path("mount").rename("unmounted")
    stray = Path("mount", stray)
    stray.parent.mkdir(parents=True)
    stray.touch()
    for words in [["collection", "close", case.name], ["backup"]] * 2:
        assert "Is it mounted?" in cluster.refuse(*words, "--archive", "mount/cold")
    assert [it for it in Path("mount").rglob("*") if it.is_file()] == [stray]
    Path("unmounted/daily").replace("mount/kept")
    cluster.run("collection", "close", case.name, "--archive", "mount/cold")


@pytest.mark.parametrize(
    "closes, is_upgraded, strays",
    [
        (True, False, 257),
        (True, True, 1),
        (False, True, 1),
        *(pytest.param(*it, marks=KNOWN_ISSUE) for it in [(True, True, 257), (False, False, 257)]),
    ],
)
def test_no_number_of_stray_files_hides_a_missing_mount(previous, tmp_path, closes, is_upgraded, strays):
    program = previous if is_upgraded else PROGRAM
    with Cluster(tmp_path / "cluster", 1, program) as cluster:
        case = Case(cluster, shards=1)
        case.write("a")
        must(cluster, program, "backup", "--archive", "mount/daily")
        install(cluster, PROGRAM, 0)
        wait_for_version_8(cluster)
        Path("mount").rename("unmounted")
        Path("mount").mkdir()
        for number in range(strays):
            Path(f"mount/{number}.log").touch()
        words = [*(["collection", "close", case.name] if closes else ["backup"]), "--archive", "mount/cold"]
        promise("Is it mounted?" in command(cluster, PROGRAM, *words)[1])
        cluster.run(*words, "--new-archive")


@pytest.mark.parametrize("restorer", ["0.9.0", "this release"])
def test_what_0_9_backs_up_after_the_upgrade_is_disclosed_after_a_restore(previous, tmp_path, restorer):
    def write(case, id):
        case.ok("POST", "/write", {"upsert": [{"id": id, "text": "x", "attributes": {"matter": "m1"}}]})

    def save_receipt(case, name):
        def receipt():
            return case.ok("POST", "/search", {"scope": "m1"})["receipt"]

        eventually("the chains", lambda: "scope_root" in receipt())
        Path(name).write_text(json.dumps(receipt()))

    with Cluster(tmp_path / "first", 1, previous) as cluster:
        case = Case(cluster, shards=1, cluster_by="matter", attributes={"matter": "keyword"})
        write(case, "old")
        save_receipt(case, "before")
        install(cluster, PROGRAM, 0)
        wait_for_version_8(cluster)
        write(case, "new")
        save_receipt(case, "after")
        for _ in range(2):
            must(cluster, previous, "backup", "--archive", "archive")
        Path("signers").write_text(cluster.http.get(f"{cluster.urls[0]}/v1/signers").text)
        for receipt in "before", "after":
            cluster.run("verify", receipt, "--archive", "archive", "--signers", "signers")
    program = previous if restorer == "0.9.0" else PROGRAM
    with Cluster(tmp_path / "back", 1, program) as cluster:
        must(cluster, program, "restore", "--archive", "archive")
        case = Case(cluster, case.name)
        install(cluster, PROGRAM, 0)
        wait_for_version_8(cluster)
        write(case, "last")
        save_receipt(case, "last")
        for receipt in ["before", "last"] + ["after"] * (program == PROGRAM):
            cluster.run("disclose", receipt, "-o", f"package-{receipt}", "--accept")


@KNOWN_ISSUE
def test_a_second_archive_of_0_9_misses_its_mount(previous, tmp_path):
    with Cluster(tmp_path / "cluster", 1, previous) as cluster:
        Case(cluster, shards=1).write("a")
        for archive in "daily", "weekly":
            must(cluster, previous, "backup", "--archive", archive)
        install(cluster, PROGRAM, 0)
        wait_for_version_8(cluster)
        cluster.run("backup", "--archive", "daily")
        Path("weekly").rename("unmounted")
        Path("weekly").mkdir()
        promise(command(cluster, PROGRAM, "backup", "--archive", "weekly")[0] != 0)


def test_a_new_archive_needs_no_flag_after_an_upgrade(previous, tmp_path):
    with Cluster(tmp_path / "cluster", 1, previous) as cluster:
        case = Case(cluster, shards=1)
        case.write("a")
        must(cluster, previous, "backup", "--archive", "backups/monday")
        install(cluster, PROGRAM, 0)
        wait_for_version_8(cluster)
        cluster.run("backup", "--archive", "backups/tuesday")
        Path("made by hand").mkdir()
        cluster.run("backup", "--archive", "made by hand")
        cluster.run("collection", "close", case.name, "--archive", "cold/2027")


def test_holds_that_were_once_released_are_placed_again_at_the_same_time(tmp_path):
    labels = [f"case-{number}" for number in range(16)]
    with Cluster(tmp_path / "cluster", 3) as cluster, ThreadPoolExecutor(16) as pool:
        case = Case(cluster, shards=1)
        for label, method in itertools.product(labels, ["PUT", "DELETE"]):
            case.ok(method, f"/holds/{label}")
        said = list(pool.map(lambda label: command(cluster, PROGRAM, "hold", case.name, label), labels))
        promise(set(case.ok("GET", "")["holds"]) == set(labels), [it[1] for it in said if it[0]])


@pytest.mark.parametrize("is_reopened", [False, True])
def test_a_second_copy_of_a_placing_revives_no_hold_beside_another(own_cluster, is_reopened):
    cluster, case = own_cluster, Case(own_cluster, shards=1)
    for method in "PUT", "DELETE":
        case.ok(method, "/holds/case-0")
    position = cluster.http.get(f"{cluster.urls[0]}/v1/position").json()["position"]
    for method, label in [("PUT", "case-1"), ("DELETE", "case-1"), ("PUT", "case-2")]:
        case.ok(method, f"/holds/{label}")
    if is_reopened:
        cluster.run("collection", "close", case.name, "--archive", "archive")
        cluster.run("collection", "open", case.name)
    copy = cluster.http.put(
        f"{cluster.urls[0]}/v1/collections/{case.name}/holds/case-1",
        headers={"Tideline-Position": str(position)},
    )
    promise(case.ok("GET", "")["holds"] == ["case-2"], copy.text)
    cluster.run("hold", case.name, "case-1")
    assert case.ok("GET", "")["holds"] == ["case-1", "case-2"]


def test_an_opening_takes_the_holds_that_the_archive_has(tmp_path):
    with Cluster(tmp_path / "old", 1) as old, Cluster(tmp_path / "new", 1) as new:
        case = Case(old, shards=1)
        case.write("a")
        old.run("collection", "close", case.name, "--archive", "archive")
        new.run("restore", "--archive", "archive")
        case.ok("PUT", "/holds/case-1")
        old.run("backup", "--archive", "archive")
        new.run("collection", "open", case.name)
        purge = Case(new, case.name).send("POST", "/purge", {"ids": ["a"]})
        promise(purge.status_code == 409, purge.text)


def test_a_backup_that_fails_to_write_a_run_leaves_the_last_one(tmp_path):
    with Cluster(tmp_path / "first", 1) as first, Cluster(tmp_path / "second", 1) as second:
        case, backup = Case(first, shards=1), ["backup", "--archive", "archive"]
        case.write("a")
        first.run(*backup)
        case.write("b", secrets.token_hex(100_000))
        # Python ignores SIGXFSZ, and so the write of a file beyond the limit fails.
        limit = partial(resource.setrlimit, resource.RLIMIT_FSIZE, (50_000, 50_000))
        child = first.spawn(*backup, preexec_fn=limit, restore_signals=False)
        _, errors = child.communicate(timeout=TIMEOUT_S)
        assert child.returncode == 1 and "File too large" in errors, errors
        second.run("restore", "--archive", "archive")
        assert Case(second, case.name).found() == ["a"]
        first.run(*backup)
        second.run("collection", "drop", case.name, "--yes")
        second.run("restore", "--archive", "archive")
        assert Case(second, case.name).found() == ["a", "b"]
