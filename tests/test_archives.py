"""What backups leave in an archive, also when they are interrupted, refused or overtaken."""

import fcntl
import itertools
import os
import shutil
import struct
import subprocess
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from archive_reader import manifest_of, newest_record, plain_bytes, texts
from support import PROGRAM, TIMEOUT_S, Proxy, eventually


class Case:
    """A new collection, and the folder of its archive."""

    def __init__(self, cluster, name=None, **settings):
        self.cluster, self.name = cluster, name or uuid.uuid4().hex
        self.folder = Path("archive", self.name)
        if name is None:
            self.ok("PUT", "", {"shards": 4, **settings})

    def send(self, method, route, body=None, node=0):
        url = f"{self.cluster.urls[node]}/v1/collections/{self.name}{route}"
        return self.cluster.http.request(method, url, json=body)

    def ok(self, method, route, body=None):
        response = self.send(method, route, body)
        assert response.status_code == 200, response.text
        return response.json()

    def write(self, name, text="price", **more):
        return self.ok("POST", "/write", {"upsert": [{"id": name, "text": text}], **more})["snapshot"]

    def purge(self, *ids):
        self.ok("POST", "/purge", {"ids": ids})

    def found(self, snapshot=None):
        """The ids of a snapshot, or the code of the refusal."""
        answer = self.send(
            "POST", "/search", {"k": 1000} | ({} if snapshot is None else {"snapshot": snapshot})
        ).json()
        return [hit["id"] for hit in answer["hits"]] if "hits" in answer else answer["error"]["code"]

    def backup(self, archive="archive"):
        return self.cluster.run("backup", self.name, "--archive", archive)

    def backup_through(self, proxy, *flags):
        words = [PROGRAM, "backup", self.name, "--archive", "archive", "--url", proxy.url, *flags]
        return subprocess.run(words, capture_output=True, text=True, timeout=TIMEOUT_S)

    def drop(self):
        """Even if its archives lack a purge. Nothing else may need the flag."""
        plain = self.send("DELETE", "")
        if not plain.is_success:
            assert "keep_purged_in_archives" in plain.text and self.ok("GET", "")["last_purge"], plain.text
            self.ok("DELETE", "?keep_purged_in_archives=true")

    def drop_and_restore(self, archive="archive"):
        self.drop()
        self.cluster.run("restore", self.name, "--archive", archive)

    def runs(self):
        return sorted(self.folder.glob("[0-9]*"))

    def keys_files(self):
        return sorted(self.folder.glob("idempotency-keys*"))

    def archived_text(self):
        return b"".join(plain_bytes(file.read_bytes()) for file in self.runs()).decode("latin-1")


@pytest.fixture
def case(cluster):
    return Case(cluster)


def refuse_to_sign(path, _, answer):
    return "forbidden" if "/seal/files" in path else answer


def test_a_backup_deletes_the_draft_that_an_interrupted_one_left(case):
    case.write("a", "secret")
    case.backup()
    [run] = case.folder.glob("*.bodies")
    shutil.copy(run, f"{run}#1")
    assert "secret" in case.archived_text()
    case.purge("a")
    case.backup()
    assert "secret" not in case.archived_text()


def test_a_backup_of_another_history_stores_nothing(case):
    case.write("shared")
    case.backup("early")
    case.write("ours")
    case.backup()
    case.drop_and_restore("early")
    case.write("theirs")
    before = case.folder.stat().st_mtime_ns, case.runs()
    assert "another history" in case.cluster.refuse("backup", case.name, "--archive", "archive")
    assert (case.folder.stat().st_mtime_ns, case.runs()) == before


def test_a_backup_ends_although_a_purge_follows_each_of_its_seals(case):
    case.ok("POST", "/write", {"upsert": [{"id": f"d{n:02}", "text": f"secret{n:02}"} for n in range(99)]})
    numbers = itertools.count()

    def purge_after_seal(path, _, answer):
        if path.endswith("/seal"):
            case.purge(f"d{next(numbers):02}")
        return answer

    for _ in range(3):
        with Proxy(case.cluster, purge_after_seal) as proxy:
            done = case.backup_through(proxy)
        assert done.returncode == 0 and "a purge came after" in done.stderr, done.stderr
    last_purged = next(numbers) - 1
    assert f"secret{last_purged - 1:02}" not in case.archived_text()
    case.drop_and_restore()
    assert case.found() == [f"d{n:02}" for n in range(last_purged, 99)]


@pytest.mark.parametrize("route", ["/backup/page", "/seal/files"])
def test_what_is_purged_after_a_backup_has_read_it_is_erased_or_mentioned(cluster, route):
    case, calls = Case(cluster, shards=1), itertools.count()
    case.write("a", "secret")

    def purge(path, _, answer):
        if path.endswith(route) and not next(calls):
            case.purge("a")
        return answer

    with Proxy(cluster, purge) as proxy:
        assert (done := case.backup_through(proxy)).returncode == 0, done.stderr
    is_too_late = route == "/seal/files"
    assert ("secret" in case.archived_text()) == ("a purge came after" in done.stderr) == is_too_late


def test_a_backup_that_is_resumed_after_a_split_reads_each_new_shard_by_itself(cluster):
    case, ids = Case(cluster, shards=1), [f"d{number:02}" for number in range(60)]
    case.ok("POST", "/write", {"upsert": [{"id": name, "text": f"secret {name}"} for name in ids]})
    with Proxy(cluster, refuse_to_sign) as proxy:
        assert "staged" in case.backup_through(proxy).stderr
    case.ok("PUT", "/shards", {"shards": 3})
    eventually("the split", lambda: case.ok("GET", "")["shards"] == 3)
    case.purge("d00")
    assert "went on from" in case.backup()
    assert {run.name[:3] for run in case.runs()} == {"3-0", "3-1", "3-2"}
    assert sorted(texts(case.folder)) == ids[1:]


def test_a_backup_takes_its_files_back_if_its_collection_is_replaced(case):
    case.write("a")
    seals = itertools.count()

    def purge_and_then_replace(path, _, answer):
        if path.endswith("/seal"):
            if next(seals):
                assert case.runs()
                case.drop()
                case.ok("PUT", "", {})
                return case.ok("GET", "/seal")
            case.purge("a")
        return answer

    with Proxy(case.cluster, purge_and_then_replace) as proxy:
        assert "was replaced" in case.backup_through(proxy).stderr
    assert {file.name for file in case.folder.iterdir()} == {"manifest.json", newest_record(case.folder).name}
    assert manifest_of(case.folder) is None


def test_an_interrupted_backup_is_resumed_and_erases_what_was_purged_meanwhile(case):
    ids = [f"d{number:02}" for number in range(40)]
    case.ok("POST", "/write", {"upsert": [{"id": name, "text": f"secret {name}"} for name in ids]})
    with Proxy(case.cluster, refuse_to_sign) as proxy:
        assert "staged" in case.backup_through(proxy).stderr
    written = {(file.name, file.stat().st_mtime_ns) for file in case.runs()}
    assert "secret d00" in case.archived_text()
    case.purge("d00")
    assert "went on from" in case.backup()
    assert len(written - {(file.name, file.stat().st_mtime_ns) for file in case.runs()}) == 2 < len(written)
    assert "secret d00" not in case.archived_text() and sorted(texts(case.folder)) == ids[1:]
    assert not list(case.folder.glob("unfinished*"))


def test_a_backup_goes_on_across_a_split_and_later_ones_erase_from_its_runs(cluster):
    case, ids, lock = Case(cluster, shards=2), [f"d{number:02}" for number in range(60)], threading.Lock()
    case.ok("POST", "/write", {"upsert": [{"id": it, "text": f"secret {it}".ljust(300_000)} for it in ids]})

    def split(path, _, answer):
        with lock:
            if "/backup/page" in path and case.ok("GET", "")["shards"] == 2:
                case.ok("PUT", "/shards", {"shards": 6})
                eventually("the split", lambda: case.ok("GET", "")["shards"] == 6)
        return answer

    with Proxy(cluster, split) as proxy:
        assert (done := case.backup_through(proxy)).returncode == 0, done.stderr
    assert sorted(texts(case.folder)) == ids
    case.purge("d00")
    case.backup()
    assert "secret d00" not in case.archived_text()
    assert {run.name[0] for run in case.runs()} == {"2", "6"}
    case.drop_and_restore()
    assert case.found() == ids[1:]


def test_a_backup_reads_no_old_run(case):
    case.write("a")
    case.backup()
    for file in case.runs():
        file.write_bytes(bytes(file.stat().st_size))
    case.write("a")
    assert "wrote 2 files" in (printed := case.backup()) and "replacing 0" in printed


def test_a_backup_that_a_rotation_overtakes_is_signed_by_a_key_in_use(case):
    case.write("a")
    seals = []

    def rotate(path, _, answer):
        if path.endswith("/seal"):
            seals.append(answer)
            if len(seals) == 1:
                case.cluster.run("signers", "--rotate")
                case.write("b", idempotency_key="b")
        return answer

    with Proxy(case.cluster, rotate) as proxy:
        assert case.backup_through(proxy).returncode == 0
    seal = manifest_of(case.folder)["seal"]
    assert seal["signer"] == seals[1]["signer"] != seals[0]["signer"]
    case.drop_and_restore()
    assert case.write("b", idempotency_key="b") == seal["last_write"]


def test_any_node_signs_the_files_of_a_seal_of_its_own_cluster_and_of_no_other(case, own_cluster):
    request = {"seal": case.ok("GET", "/seal"), "files": "0" * 64}
    signed = case.send("POST", "/seal/files", request, node=1).json()
    assert signed["files"] == request["files"] and signed["signer"] != request["seal"]["signer"]
    assert Case(own_cluster, case.name).send("POST", "/seal/files", request).status_code == 409
    request["seal"]["holds"] = ["forged"]
    assert case.send("POST", "/seal/files", request).status_code == 400


def test_a_backup_is_refused_while_another_writes_to_the_archive(case):
    case.write("a")
    rivals = []

    def begin_another(path, _, answer):
        if "/backup/page" in path and not rivals:
            rivals.append(case.cluster.spawn("backup", case.name, "--archive", "archive").communicate()[1])
        return answer

    with Proxy(case.cluster, begin_another) as proxy:
        assert case.backup_through(proxy).returncode == 0
    assert "another backup is writing" in rivals[0]


def test_only_its_owner_can_read_an_archive(case):
    case.write("a")
    assert case.cluster.spawn("backup", case.name, "--archive", "archive", umask=0).wait(TIMEOUT_S) == 0
    paths = [Path("archive"), *Path("archive").rglob("*")]
    assert [path.stat().st_mode & 0o077 for path in paths] == [0] * 10


def test_a_restore_of_everything_passes_over_lost_and_found(case):
    case.write("a")
    case.backup()
    case.ok("DELETE", "")
    # Root may enter the folder, so it also gets a file that nobody can read.
    os.mkdir("archive/lost+found")
    os.symlink("manifest.json", "archive/lost+found/manifest.json")
    os.chmod("archive/lost+found", 0)
    try:
        case.cluster.run("restore", "--archive", "archive")
    finally:
        os.chmod("archive/lost+found", 0o700)
    assert case.found() == ["a"]


@pytest.fixture
def lose_power():
    """Mounts a file system at `disk`, and gives a function that makes it forget what was not synced."""
    if os.geteuid() != 0 or not shutil.which("mkfs.ext4"):
        pytest.skip("a loss of power needs root and mkfs.ext4")
    subprocess.run("truncate -s 600M image && mkfs.ext4 -q image && mkdir disk", shell=True, check=True)
    mount = "mount -o loop,commit=600 image disk"
    if subprocess.run(mount, shell=True).returncode:
        pytest.skip("a loss of power needs a loop device")

    def lose():
        shut_down, without_flushing = 0x8004587D, struct.pack("I", 2)
        disk = os.open("disk", os.O_RDONLY)
        fcntl.ioctl(disk, shut_down, without_flushing)
        os.close(disk)
        # Another process's mount namespace may keep the dead file system alive, so a copy is mounted.
        subprocess.run(f"umount disk && cp image copy && mv copy image && {mount}", shell=True, check=True)

    yield lose
    subprocess.run("umount disk; rm image", shell=True)


@pytest.mark.parametrize("command", ["backup", "export", "init"])
def test_what_a_command_has_done_outlasts_a_loss_of_power(case, lose_power, command):
    case.write("a", "secret")
    if command == "backup":
        case.folder = Path("disk/new/archive", case.name)
        case.backup("disk/new/archive")
        case.purge("a")
        case.backup("disk/new/archive")
        lose_power()
        assert case.runs() and "secret" not in case.archived_text()
    elif command == "export":
        case.cluster.run("export", case.name, "-o", "disk/hits.csv")
        lose_power()
        assert "secret" in Path("disk/hits.csv").read_text()
    else:
        case.cluster.run("cluster", "init", "--folder", "disk/new/cluster", "a", "b", "c")
        lose_power()
        assert Path("disk/new/cluster/authority.key").read_text()


def test_a_backup_ends_although_the_last_write_before_each_seal_is_purged_after_it(cluster):
    case, names = Case(cluster, shards=1), itertools.pairwise(map(str, itertools.count()))
    case.write("0")

    def purge_and_write(path, _, answer):
        if path.endswith("/seal"):
            last, following = next(names)
            case.purge(last)
            case.write(following)
        return answer

    with Proxy(cluster, purge_and_write) as proxy:
        done = case.backup_through(proxy)
    assert done.returncode == 0, done.stderr


def test_a_backup_ends_although_it_never_catches_up_within_the_time_that_a_purge_waits(cluster):
    """Each seal has a document that the backup hasn't read, and waits for the answer to its purge."""
    case, seals = Case(cluster, shards=1), []

    def purge_and_write(path, _, answer):
        if path.endswith("/seal"):
            seals.append(case.send("POST", "/purge", {"ids": [str(len(seals))]}, node=-1))
        if path.endswith(("/seal", "/plan")):
            case.write(str(len(seals)), uuid.uuid4().hex)
        return answer if len(seals) < 11 else "forbidden"

    with Proxy(cluster, purge_and_write) as proxy:
        done = case.backup_through(proxy)
    assert done.returncode == 0, done.stderr
    error = seals[-1].json()["error"]
    assert error["retryable"] and "wait for a backup" in error["message"]
    case.purge(refused := str(len(seals) - 1))
    case.drop_and_restore()
    assert case.found() == [refused]


def test_a_slow_backup_ends_beside_a_client_that_purges_each_document_after_the_next(cluster):
    case, has_ended, turns = Case(cluster, shards=1), threading.Event(), threading.Condition()
    case.write("0")

    def write_and_purge():
        for last, following in itertools.pairwise(map(str, itertools.count())):
            case.write(following)
            case.send("POST", "/purge", {"ids": [last]}, node=-1).raise_for_status()
            with turns:
                turns.notify_all()
            if has_ended.is_set():
                return

    def fall_behind(path, _, answer):
        with turns:
            path.endswith("/seal") and all(turns.wait(2) for _ in range(3))
        return answer

    with ThreadPoolExecutor() as pool, Proxy(cluster, fall_behind) as proxy:
        client = pool.submit(write_and_purge)
        try:
            done = case.backup_through(proxy)
        finally:
            has_ended.set()
    client.result()
    assert done.returncode == 0, done.stderr
    case.drop_and_restore()
    assert len(case.found()) in (1, 2)
