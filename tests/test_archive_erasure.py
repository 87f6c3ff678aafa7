"""A backup that succeeds leaves no purged content in its archive, and one that has left none succeeds."""

import shutil

import pytest

from archive_reader import newest_record
from known_issues import promise
from test_archive_ahead import go_back, restart
from test_archives import Case
from test_archives_that_change import lone_node, new_recipient  # noqa: F401
from test_s3 import bucket, refusal, store  # noqa: F401


def use_up_numbers(cluster, count):
    other = Case(cluster, shards=1)
    for _ in range(count):
        number = other.write("x")
    return number


def test_a_purge_under_a_number_that_the_archive_has_sealed_is_erased(lone_node):  # noqa: F811
    case = Case(lone_node, shards=1, attributes={"tag": "keyword"})
    case.write("a", "secret")
    restart(lone_node, lambda: shutil.copytree(lone_node.folder / "n1", "earlier"))
    use_up_numbers(lone_node, 50)
    empty = {"filter": {"eq": {"tag": "none"}}, "set": {"tag": "x"}, "idempotency_key": "k"}
    sealed = case.ok("POST", "/patch", empty)["snapshot"]
    case.backup()

    go_back(lone_node)
    case.purge("a")
    assert case.ok("GET", "")["last_purge"] < sealed < use_up_numbers(lone_node, 100)
    case.backup()
    assert "secret" not in case.archived_text()


@pytest.mark.parametrize("has_manifest", [True, False])
def test_backups_fail_while_a_dropped_collection_has_purged_content(lone_node, has_manifest):  # noqa: F811
    backup = ["backup", "--archive", "archive"]
    late, timely, live = cases = [Case(lone_node) for _ in range(3)]
    for case in cases:
        case.write("a", "secret")
    timely.purge("a")
    lone_node.run(*backup)
    late.purge("a")
    timely.write("b")
    for case in (late, timely):
        case.drop()
    if not has_manifest:
        newest_record(late.folder).unlink()
    live.write("b", "news")
    assert lone_node.refuse(*backup).strip().endswith(f"dropped ones: {late.name}")
    assert "news" in live.archived_text()

    if has_manifest:
        lone_node.run("restore", late.name, "--archive", "archive")
        late.purge("a")
        late.backup()
        late.drop()
    else:
        shutil.rmtree(late.folder)
    lone_node.run(*backup)
    assert "secret" not in late.archived_text()


def test_a_restore_keeps_the_number_of_the_last_purge(cluster):
    case = Case(cluster, shards=2)
    case.write("a")
    case.purge("a")
    for name in "bcde":
        case.write(name)
    purged_at = case.ok("GET", "")["last_purge"]
    case.backup()
    case.drop_and_restore()
    assert case.ok("GET", "")["last_purge"] == purged_at
    assert case.ok("POST", "/purge", {"ids": ["b"]})["snapshot"] == case.ok("GET", "")["last_purge"]


def allow_no_deletion(request, forward):
    return refusal(403, "AccessDenied") if request.command in ("POST", "DELETE") else forward()


def interrupt(request, forward):
    """Lets a backup store its runs, and nothing that would list them."""
    puts_content = request.command == "PUT" and request.body and "/.archive" not in request.path
    is_refused = puts_content and not request.path.endswith((".heads", ".bodies"))
    return refusal(403, "AccessDenied") if is_refused else allow_no_deletion(request, forward)


@pytest.mark.parametrize("is_first", [False, True])
def test_leftovers_without_purged_content_need_no_deletion(cluster, bucket, is_first):  # noqa: F811
    case = Case(cluster, shards=2)
    for name in "abcdef":
        case.write(name)
    case.purge("a")
    if not is_first:
        case.backup(bucket.archive)
        case.write("g")
    assert bucket.backup(case, interrupt).returncode == 1
    if not is_first:
        case.write("g")
    done = bucket.backup(case, allow_no_deletion)
    assert done.returncode == 0 and "could not delete" in done.stderr, done.stderr


def test_a_leftover_with_purged_content_fails_backups_that_still_restore(cluster, lone_node, bucket):  # noqa: F811
    case = Case(cluster, shards=1)
    case.write("a", "secret")
    assert bucket.backup(case, interrupt).returncode == 1
    case.purge("a")
    for name in "bc":
        case.write(name)
        done = bucket.backup(case, allow_no_deletion)
        assert done.returncode == 1 and "can't delete" in done.stderr and "signed by" in done.stderr
    lone_node.run("restore", "--archive", bucket.archive)
    assert Case(lone_node, case.name).found() == ["b", "c"]


def test_a_resumed_backup_warns_of_a_bucket_with_old_versions(cluster, bucket):  # noqa: F811
    setting = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
    bucket.send("PUT", f"/{bucket.name}?versioning", content=setting).raise_for_status()
    case = Case(cluster, shards=1)
    case.write("a", "secret")
    case.backup(bucket.archive)
    case.purge("a")

    def refuse_keys(request, forward):
        return refusal(403, "AccessDenied") if "idempotency" in request.path else forward()

    assert bucket.backup(case, refuse_keys).returncode == 1
    resumed, idle = (bucket.backup(case, lambda _, forward: forward()) for _ in range(2))
    assert "went on from" in resumed.stdout and "old versions" in resumed.stderr
    assert (idle.returncode, idle.stderr) == (0, "")


def test_a_restore_and_a_write_do_not_silence_a_purge_that_the_archive_lacks(lone_node):  # noqa: F811
    case, backup = Case(lone_node), ["backup", "--archive", "archive"]
    for name in ["a", "a2", "a3"]:
        case.write(name, "secret")
    case.backup()
    case.purge("a", "a2")
    case.purge("a3")
    case.drop()
    for repeated in [[], ["b"], ["a3"], ["a"], ["a2", "c"]]:
        assert lone_node.refuse(*backup).strip().endswith(f"dropped ones: {case.name}")
        lone_node.run("restore", case.name, "--archive", "archive")
        case.write("b")
        if repeated:
            case.purge(*repeated)
        said = lone_node.spawn(*backup).communicate()[1]
        assert ("has undone the purge" in said) == ("secret" in case.archived_text())
        case.drop()
    lone_node.run(*backup)
    assert "secret" not in case.archived_text()


def test_a_purge_that_is_repeated_for_each_of_several_archives_ends_their_failures(lone_node):  # noqa: F811
    case, archives = Case(lone_node), ["archive", "offsite", "vault"]

    def repeat(archive, *purges):
        lone_node.run("restore", case.name, "--archive", archive)
        for ids in purges:
            case.purge(*ids)
        case.backup(archive)
        case.drop()
        return [it for it in archives if lone_node.spawn("backup", "--archive", it).wait() != 0]

    for name in "abc":
        case.write(name, "secret")
    for archive in archives:
        case.backup(archive)
    case.purge("a", "b")
    case.drop()
    assert repeat("archive", "ab") == ["offsite", "vault"]
    assert repeat("offsite", "a") == ["offsite", "vault"]
    assert repeat("vault", "b", "a", "a") == ["offsite"]
    assert repeat("offsite", "b") == []
    assert repeat("vault", "ac") == ["archive", "offsite"]


def test_a_purge_of_unknown_ids_hides_no_later_one(cluster, lone_node):  # noqa: F811
    elsewhere = Case(cluster, shards=1)
    elsewhere.write("a", "secret")
    elsewhere.purge("old")
    elsewhere.backup()
    lone_node.run("restore", "--archive=archive")
    case = Case(lone_node, elsewhere.name)
    case.purge("a")
    case.backup("fresh")
    for archive in ["archive", "fresh", "archive"]:
        case.drop_and_restore(archive)
        case.purge("b")
    assert "has undone the purge" in lone_node.spawn("backup", "--archive=archive").communicate()[1]


@pytest.mark.parametrize("was_encrypted", [False, True])
def test_backups_fail_until_the_files_that_an_encryption_replaced_are_deleted(
    cluster,
    bucket,  # noqa: F811
    monkeypatch,
    was_encrypted,
):
    case = Case(cluster, shards=1)
    backup = ["backup", case.name, "--archive", bucket.archive]
    case.write("a", "secret")
    cluster.run(*backup, *["--recipient", new_recipient("old")] * was_encrypted)
    with bucket.behind(allow_no_deletion) as url, monkeypatch.context() as patch:
        patch.setenv("AWS_ENDPOINT", url)
        for flags in [["--recipient", new_recipient("new")]] * 2 + [[]]:
            assert "unencrypted content" in cluster.refuse(*backup, *flags)
    cluster.run(*backup)
    assert len(bucket.runs()) == 1 and not any("unfinished" in key for key in bucket.keys())
    case.write("b")
    assert bucket.backup(case, interrupt).returncode == 1
    assert bucket.backup(case, allow_no_deletion).returncode == 0


def test_many_other_purges_do_not_silence_one_that_a_restore_has_undone(cluster):
    case = Case(cluster, shards=1)
    case.write("a", "secret")
    case.backup()
    case.purge("a")
    case.drop_and_restore()
    for batch in range(17):
        case.purge(*(f"{batch}-{number}" for number in range(256)))
    assert "has undone the purge" in cluster.spawn("backup", case.name, "--archive=archive").communicate()[1]


@pytest.mark.parametrize("way_out", ["a backup", "the flag", "the argument"])
def test_a_drop_waits_for_the_backup_of_a_purge(cluster, way_out):
    never_backed_up, case = Case(cluster), Case(cluster)
    case.write("a", "secret")
    case.backup()
    for it in (never_backed_up, case):
        it.purge("a")
    never_backed_up.ok("DELETE", "")
    drop = ["collection", "drop", case.name, "--yes"]
    assert "Back it up first" in cluster.refuse(*drop)
    if way_out == "the argument":
        cluster.client().drop_collection(case.name, keep_purged_in_archives=True)
    elif way_out == "the flag":
        cluster.run(*drop, "--keep-purged-in-archives")
    else:
        case.backup()
        cluster.run(*drop)
    assert (case.found(), "secret" in case.archived_text()) == ("not_found", way_out != "a backup")


def test_a_drop_leaves_purged_content_in_no_archive(cluster):
    case = Case(cluster)
    case.write("a", "secret")
    case.backup()
    case.purge("a")
    case.backup("other")
    was_dropped = case.send("DELETE", "").is_success
    cluster.spawn("backup", "--archive", "archive").communicate()
    promise(not was_dropped or "secret" not in case.archived_text())
