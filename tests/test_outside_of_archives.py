"""A mount that goes, a bad disk, a refusal or a lock that does not hold takes nothing from an archive."""

import os
import shutil
import subprocess
import threading
from pathlib import Path

import pytest

from archive_reader import newest_record
from known_issues import promise
from memory_bucket import Endpoint, MemoryBucket, refused
from support import PROGRAM, TIMEOUT_S, Cluster, Proxy, eventually
from test_archives import Case, lose_power  # noqa: F401
from test_archives_that_change import lone_node  # noqa: F401
from test_disclose import PUBLIC_KEY

ALL = ["--archive", "archive"]
CLOUD = ["--archive", "s3://firm/cold"]


@pytest.fixture
def case(lone_node):  # noqa: F811
    case = Case(lone_node, shards=1)
    case.write("a", "secret")
    return case


def state_of(case):
    return case.ok("GET", "")["state"]


def close(case, *flags):
    return ["collection", "close", case.name, *(flags or ALL)]


def files_in(folder):
    return {file: file.read_bytes() for file in Path(folder).rglob("*") if file.is_file()}


def test_a_backup_whose_lock_does_not_hold_deletes_nothing_of_a_closed_matter(lone_node):  # noqa: F811
    case, once = Case(lone_node, shards=2), threading.Lock()
    for name in "abcdef":
        case.write(name)

    def close_from_another_machine(path, _, answer):
        if "/backup/page" in path and once.acquire(blocking=False):
            eventually(
                "the other shard's run", lambda: {it.suffix for it in case.runs()} == {".heads", ".bodies"}
            )
            # The lock stays on the folder that is moved away.
            shutil.copytree(case.folder.rename("locked"), case.folder)
            for name in "ghijkl":
                case.write(name)
            case.purge(*"abcdef")
            case.cluster.run(*close(case))
        return answer

    with Proxy(case.cluster, close_from_another_machine) as proxy:
        assert case.backup_through(proxy).returncode == 1
    case.cluster.run("collection", "open", case.name)
    assert case.found() == list("ghijkl")


@pytest.mark.parametrize("there", ["nothing", "another archive"])
@pytest.mark.parametrize("command", ["backup", "close"])
def test_a_location_without_its_archive_is_refused_until_that_is_called_new(case, command, there):
    run, words = case.cluster.run, close(case) if command == "close" else ["backup", *ALL]
    case.backup()
    Path("archive").rename("unmounted")
    if there == "another archive":
        case.backup("other")
        Path("other").rename("archive")
    before = files_in("archive")
    assert "--new-archive" in case.cluster.refuse(*words)
    assert (files_in("archive"), state_of(case)) == (before, "open")
    run(*words, "--new-archive")
    if command == "backup":
        # Disks that take turns need the flag only once.
        Path("archive").rename("second")
        Path("unmounted").rename("archive")
        run(*words)


@pytest.mark.parametrize("has_news", [False, True])
def test_a_timer_writes_nothing_while_its_mount_is_gone(case, has_news):
    """The mount goes before a round looks at the archive, and then at each later request of a round."""
    case.cluster.run("backup", *ALL, "--recipient", PUBLIC_KEY)
    Path("archive").rename("share")
    Path("disk").mkdir()
    Path("archive").symlink_to("share")
    rounds, lock, is_over = [], threading.Lock(), threading.Event()

    def mount(folder):
        Path("mount").symlink_to(folder)
        Path("mount").replace("archive")

    def meddle(path, request, answer):
        with lock:
            if path.endswith("/backup/archive") and request["id"] is None:
                # Of each three rounds the first has its mount, the second loses it, and the third lacks it.
                if len(rounds) % 3 == 2 and Path("archive").resolve().name == "share":
                    mount("disk")
                    is_over.set()
                elif len(rounds) % 3 == 0 and not is_over.is_set():
                    mount("share")
                rounds.append([])
                if has_news:
                    case.write(f"round-{len(rounds)}")
            if rounds:
                if divmod(len(rounds) - 1, 3) == (len(rounds[-1]), 1):
                    mount("disk")
                rounds[-1].append(path)
        return answer

    with Proxy(case.cluster, meddle) as proxy, open("log", "w") as log:
        words = ["backup", *ALL, "--every", "50ms", "--new-archive", "--url", proxy.url]
        timer = case.cluster.spawn(*words, stdout=log, stderr=log)
        try:
            eventually("a loss at every request", is_over.is_set)
            case.write("c")
            seen = len(rounds)
            eventually("another whole round", lambda: len(rounds) > seen + 1)
        finally:
            timer.terminate()
            timer.wait(TIMEOUT_S)
    told = Path("log").read_text()
    assert seen > 9 and "all is well again" in told and "lacks the archive" in told.splitlines()[-1]
    assert not files_in("disk")


def test_a_mount_that_goes_during_a_closing_stops_it(case):
    def unmount(path, _, answer):
        if path.endswith("/restore/step") and not Path("unmounted").exists():
            Path("archive").rename("unmounted")
            Path("archive").mkdir()
        return answer

    with Proxy(case.cluster, unmount) as proxy:
        assert "Is it mounted?" in case.cluster.refuse(*close(case), "--url", proxy.url)
    assert (files_in("archive"), state_of(case)) == ({}, "closing")


def test_no_matter_is_closed_into_a_folder_that_only_one_node_sees(own_cluster):
    # Each node has its own working folder, and so sees other files under this path.
    case, location = Case(own_cluster), "/proc/self/cwd/archive"
    case.write("a")
    for index, node in enumerate(own_cluster.nodes):
        settings = Path(next(word for word in node["command"] if word.endswith("node.toml")))
        settings.write_text(
            settings.read_text().replace("[access]\n", f'[access]\narchives = ["{location}"]\n')
        )
        Path(f"machine-{index}").mkdir()
        node["command"] = ["env", "-C", f"machine-{index}", *node["command"]]
        own_cluster.stop(index)
        own_cluster.start(index)
        own_cluster.wait_until_ready()
    refusal = case.send("POST", "/close", {"archive": location})
    assert (refusal.status_code, state_of(case)) == (409, "open") and "sees other files" in refusal.text


def test_a_matter_that_was_moved_to_a_copy_outlasts_a_loss_of_power(case, lose_power):  # noqa: F811
    case.cluster.run(*close(case))
    shutil.copytree(case.folder, Path("disk/new/cold", case.name))
    case.cluster.run(*close(case, "--archive", "disk/new/cold"))
    shutil.rmtree("archive")
    lose_power()
    case.cluster.run("collection", "open", case.name)
    assert case.found() == ["a"]


def test_damage_beneath_the_page_cache_is_found_and_mended(case, lose_power):  # noqa: F811
    disk = ["--archive", "disk/archive"]
    case.cluster.run("backup", *disk)
    [file] = Path("disk/archive").rglob("*.bodies")
    content, block = file.read_bytes(), 1 << 20
    with open("image", "r+b") as image:
        blocks = enumerate(iter(lambda: image.read(block), b""))
        image.seek(next(number * block + it.index(content) for number, it in blocks if content in it))
        image.write(bytes(len(content)))
    assert file.read_bytes() == content
    assert file.name in case.cluster.refuse("check-archive", *disk)
    case.cluster.run(*close(case, *disk))
    lose_power()
    case.cluster.run("collection", "open", case.name)
    assert case.found() == ["a"]


@pytest.mark.parametrize("target", ["/no/such/volume", "itself"])
def test_a_folder_whose_stat_fails_is_named_and_the_others_are_restored(case, target):
    other = Case(case.cluster)
    case.cluster.run("backup", *ALL)
    shutil.rmtree(other.folder)
    other.folder.symlink_to(other.name if target == "itself" else target)
    for it in case, other:
        it.ok("DELETE", "")
    for command in "check-archive", "restore":
        assert other.name in case.cluster.refuse(command, *ALL)
    assert case.found() == ["a"]


@pytest.mark.parametrize("spelling", ["archive/", "link"])
def test_a_closed_matter_is_missed_under_any_spelling_of_its_archive(case, spelling):
    case.backup()
    Path("link").symlink_to("archive")
    case.cluster.run(*close(case, "--archive", spelling))
    shutil.rmtree(case.folder)
    assert "closed into this archive" in case.cluster.refuse("backup", *ALL)


def test_a_backup_fails_if_a_closed_matters_own_archive_has_gone_back(case):
    case.backup()
    shutil.copytree(case.folder, "earlier")
    case.write("b")
    case.cluster.run(*close(case))
    shutil.rmtree(case.folder)
    Path("earlier").rename(case.folder)
    assert "closed into this archive" in case.cluster.refuse("backup", *ALL)


def follow_until(second, case, found, spelling="archive", program=PROGRAM):
    words = [program, "restore", "--archive", spelling, "--follow", "--every", "50ms"]
    with subprocess.Popen(words, env=os.environ | second.env) as follower:
        try:
            eventually("the follower", lambda: Case(second, case.name).found() == found)
        finally:
            follower.terminate()


def test_a_follower_takes_a_drop_under_another_spelling(case, tmp_path):
    case.cluster.run("backup", *ALL)
    with Cluster(tmp_path / "second", nodes=1) as second:
        follow_until(second, case, ["a"])
        case.ok("DELETE", "")
        case.cluster.run("backup", *ALL)
        follow_until(second, case, "not_found", "archive/")


def test_a_follower_that_the_last_release_has_logged_with_a_slash_goes_on(tmp_path, previous):
    first, second = (Cluster(tmp_path / name, nodes=1, program=previous) for name in ("first", "second"))
    with first, second:
        case, written, programs = Case(first), [], {first: previous, second: previous}
        for upgraded in None, second, first:
            if upgraded:
                upgraded.install(0, PROGRAM)
                upgraded.wait_until_ready()
                programs[upgraded] = PROGRAM
            written.append(str(len(written)))
            case.write(written[-1])
            subprocess.run([programs[first], "backup", *ALL], env=os.environ | first.env, check=True)
            # The old program has logged the slash.
            follow_until(second, case, written, "archive" if upgraded else "archive/", programs[second])
        case.ok("DELETE", "")
        first.run("backup", *ALL)
        follow_until(second, case, "not_found")


@pytest.mark.parametrize("name", [".archive", ".access", ".renewals"])
def test_a_check_names_a_damaged_file_of_the_root(case, name):
    for _ in range(2):
        case.cluster.run("backup", *ALL, "--with-access")
    file = newest_record(Path("archive"), name)
    file.write_bytes(file.read_bytes()[:-9])
    assert file.name in case.cluster.refuse("check-archive", *ALL)


def test_an_archive_without_a_collection_keeps_its_recipients(lone_node):  # noqa: F811
    lone_node.run("backup", *ALL, "--recipient", PUBLIC_KEY)
    (case := Case(lone_node)).write("a", "secret")
    assert ": encrypted" in lone_node.run("backup", *ALL) and "secret" not in case.archived_text()


@pytest.mark.parametrize("forged", ["", PUBLIC_KEY])
def test_recipients_that_were_changed_in_the_root_are_not_used(lone_node, forged):  # noqa: F811
    secret = subprocess.check_output(["age-keygen"], stderr=subprocess.DEVNULL)
    own = subprocess.check_output(["age-keygen", "-y"], input=secret).decode().strip()
    lone_node.run("backup", *ALL, "--recipient", own)
    root = newest_record(Path("archive"), ".archive")
    root.write_text(root.read_text().replace(f'"{own}"', forged and f'"{forged}"'))
    (case := Case(lone_node)).write("a")
    assert "--recipient" in lone_node.refuse("backup", *ALL) and not case.runs()


@pytest.mark.parametrize("name", [".archive", ".access", ".promoted", ".renewals"])
def test_a_refused_file_of_the_root_fails_a_backup(case, name):
    bucket, hidden = MemoryBucket(), []

    def answer(request):
        asked = request.query.get("prefix", [request.key])[0]
        is_hidden = request.method == "GET" and any(asked.startswith(f"cold/{it}") for it in hidden)
        return refused(403) if is_hidden else bucket.answer(request)

    with Endpoint(answer) as endpoint:
        case.cluster.env |= endpoint.env
        case.cluster.run("backup", *CLOUD, "--with-access")
        hidden.append(name)
        assert "403" in case.cluster.refuse("backup", *CLOUD)


def test_a_reader_who_may_see_only_one_folder_can_do_without_renewals(case):
    bucket = MemoryBucket()

    def only_the_folder(request):
        is_allowed = request.query.get("prefix", [request.key])[0].startswith(f"cold/{case.name}/")
        return bucket.answer(request) if is_allowed else refused(403)

    with Endpoint(bucket.answer) as whole, Endpoint(only_the_folder) as part:
        case.cluster.env |= whole.env
        case.cluster.run("backup", *CLOUD)
        case.cluster.env |= part.env
        assert "TIDELINE_WITHOUT_RENEWALS" in case.cluster.refuse("check-archive", case.name, *CLOUD)
        case.cluster.env["TIDELINE_WITHOUT_RENEWALS"] = "true"
        case.cluster.run("check-archive", case.name, *CLOUD)


def test_no_matter_is_closed_into_a_bucket_that_is_going_to_delete_it(case):
    bucket = MemoryBucket()

    def expire(request):
        status, headers, content = bucket.answer(request)
        rule = 'expiry-date="Sun, 04 Apr 2027 00:00:00 GMT", rule-id="after-90-days"'
        return status, headers | {"x-amz-expiration": rule}, content

    with Endpoint(expire) as endpoint:
        case.cluster.env |= endpoint.env
        case.cluster.run("backup", *CLOUD)
        assert "after-90-days" in case.cluster.refuse(*close(case, *CLOUD))
    assert state_of(case) == "open"


def test_documents_go_to_another_machine_without_tls_only_if_that_is_allowed(case):
    bucket = MemoryBucket()
    with Endpoint(bucket.answer) as proxy:
        # As a proxy it gets the requests for any host, so no name is looked up.
        remote = {"AWS_ENDPOINT": "http://store.invalid", "AWS_PROXY_URL": proxy.env["AWS_ENDPOINT"]}
        case.cluster.env |= proxy.env | remote
        assert "AWS_ALLOW_HTTP=true" in case.cluster.refuse("backup", *CLOUD) and not bucket.objects
        case.cluster.env["AWS_ALLOW_HTTP"] = "true"
        case.cluster.run("backup", *CLOUD)


def test_nobody_is_told_to_delete_a_namesakes_backup_on_a_store_that_ignores_case(lone_node):  # noqa: F811
    upper, lower = Case(lone_node, "Acme"), Case(lone_node, "acme")
    for case in upper, lower:
        case.ok("PUT", "", {})
        case.write(case.name)
    lone_node.run(*close(upper))
    os.symlink("Acme", lower.folder)
    refusal = lone_node.refuse("backup", *ALL)
    assert "case of names" in refusal and "delete" not in refusal
    lone_node.run("collection", "open", "Acme")
    assert upper.found() == ["Acme"]


def test_a_matter_that_the_last_release_closed_opens_and_its_archive_goes_on(tmp_path, previous):
    with Cluster(tmp_path / "old", nodes=1, program=previous) as cluster:
        closed, busy = Case(cluster), Case(cluster)
        for case in closed, busy:
            case.write("a")

        def run_previous(*words):
            return subprocess.run([previous, *words], env=os.environ | cluster.env, capture_output=True)

        run_previous("backup", *ALL).check_returncode()
        run_previous(*close(closed, "--archive", "archive/")).check_returncode()
        busy.write("b")
        # The command may be newer than its nodes.
        cluster.run("backup", *ALL)
        cluster.install(0, PROGRAM)
        cluster.wait_until_ready()
        cluster.run("backup", *ALL)
        before = files_in(busy.folder)
        assert (
            b"version 5" in run_previous("backup", busy.name, *ALL).stderr and files_in(busy.folder) == before
        )
        cluster.run("collection", "open", closed.name)
        closed.write("b")
        cluster.run(*close(closed))
        cluster.run("collection", "open", closed.name)
        assert closed.found() == ["a", "b"]
        cluster.run("check-archive", *ALL)


def test_a_restored_clusters_first_backup_misses_its_mount(case, tmp_path):
    case.cluster.run("backup", *ALL)
    with Cluster(tmp_path / "restored", nodes=1) as restored:
        restored.run("restore", *ALL)
        Path("archive").rename("unmounted")
        restored.spawn("backup", *ALL).communicate(timeout=TIMEOUT_S)
    promise(not files_in("archive"))
