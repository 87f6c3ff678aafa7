"""An archive that is ahead of its cluster, because the cluster's log has gone back since the backup."""

import shutil
import signal
from types import SimpleNamespace

import pytest

from archive_reader import newest_record
from support import TIMEOUT_S, Cluster, Proxy, forget_places
from test_archives import Case
from test_runbook import force_recovery, replace_disks


@pytest.fixture
def case(tmp_path):
    with Cluster(tmp_path / "cluster", nodes=1) as cluster:
        case = Case(cluster)
        case.write("first")
        restart(cluster, lambda: shutil.copytree(cluster.folder / "n1", "earlier"))
        yield case


def restart(cluster, meanwhile):
    cluster.stop(0)
    meanwhile()
    cluster.start(0)
    cluster.wait_until_ready()


def put_back(cluster):
    shutil.rmtree(cluster.folder / "n1")
    shutil.copytree("earlier", cluster.folder / "n1")


def go_back(cluster):
    """The command line's user gives up the lost writes too, as the runbook says."""
    restart(cluster, lambda: put_back(cluster))
    forget_places()


def require_writes_to_outlast_a_restore(case):
    names = [f"since-{number}" for number in range(40)]
    for name in names:
        case.write(name, idempotency_key=name)
    case.drop_and_restore()
    for name in names:
        case.write(name, idempotency_key=name)
    assert set(names) <= set(case.found())


def test_writes_that_took_the_numbers_of_a_restored_archive_can_be_sent_again(case):
    for number in range(20):
        case.write(f"lost-{number}")
    case.backup()
    go_back(case.cluster)
    require_writes_to_outlast_a_restore(case)


def test_the_same_goes_after_a_force(own_cluster):
    case = Case(own_cluster)
    own_cluster.stop(0)
    for number in range(20):
        own_cluster.client().collection(case.name).write([{"id": f"lost-{number}"}])
    case.backup()
    replace_disks(own_cluster, 1, 2)
    own_cluster.start(0)
    force_recovery(own_cluster)
    own_cluster.run("cluster", "confirm", "holds", "--folder", own_cluster.folder)
    require_writes_to_outlast_a_restore(case)


def test_keys_that_a_backup_reads_from_another_history_swallow_nothing(case):
    def tag(key):
        patch = {"patch": [{"id": "first", "add": {"tags": [key]}}], "idempotency_key": key}
        return case.ok("POST", "/write", patch)["snapshot"]

    def add_tags(keys):
        case.cluster.client().collection(case.name).add_attributes({"tags": "keywords"})
        return {key: tag(key) for key in keys}

    archived = add_tags(f"lost-{number}" for number in range(20))
    case.backup()
    keys = [f"since-{number}" for number in range(20)]

    def go_back_after_the_seal(path, _, answer):
        if path.endswith("/seal"):
            go_back(case.cluster)
            add_tags(keys)
        return answer

    with Proxy(case.cluster, go_back_after_the_seal) as proxy:
        failure = case.backup_through(proxy).stderr
    case.drop_and_restore()
    assert {key: tag(key) for key in archived} == archived
    for key in keys:
        tag(key)
    assert set(keys) <= set(case.ok("GET", "/documents/first")["attributes"]["tags"])
    assert "not backed up" in failure


@pytest.mark.parametrize("lost", ["signing key", "attribute", "retirement"])
def test_a_backup_replaces_no_manifest_that_has_what_the_cluster_has_lost(case, lost):
    cluster = case.cluster
    if lost == "attribute":
        cluster.client().collection(case.name).add_attributes({"note": "keyword"})
    else:
        cluster.run("signers", "--rotate")
    case.backup()
    manifest = newest_record(case.folder).read_bytes()
    if lost == "retirement":
        [key] = (cluster.folder / "n1").rglob("signing-key")
        shutil.copy(key, "earlier" / key.relative_to(cluster.folder / "n1"))
    go_back(cluster)
    other = Case(cluster)
    for _ in range(20):
        other.write("a")
    assert f"only the archive has the {lost}" in cluster.refuse("backup", case.name, "--archive", "archive")
    assert newest_record(case.folder).read_bytes() == manifest


def test_no_new_cluster_uses_a_number_that_was_given_out_after_the_backup(case, tmp_path):
    kept = case.write("kept")
    case.backup()
    lost = [case.write(f"lost-{number}") for number in range(20)]
    for name in ("second", "third"):
        with Cluster(tmp_path / name, nodes=1) as cluster:
            cluster.run("restore", "--archive", "archive")
            copy = Case(cluster, case.name)
            new = [copy.write(f"{name}-{number}") for number in range(30)]
            assert [copy.found(snapshot) for snapshot in lost] == ["snapshot_purged"] * len(lost)
            restart(cluster, lambda: None)
            assert [copy.found(kept), copy.found(new[0])] == [
                ["first", "kept"],
                ["first", "kept", f"{name}-0"],
            ]
            assert min(abs(new[0] - number) for number in lost) > 10**5 and new[0] < 2**53
            lost += new


def test_a_backup_erases_no_hold_that_a_restore_from_an_older_archive_lacked(case):
    cluster = case.cluster
    case.backup("weekly")
    cluster.run("hold", case.name, "trial")
    case.backup()
    with Cluster(cluster.folder.with_name("new"), nodes=1) as new:
        new.run("restore", "--archive", "weekly")
        assert "only the archive has the legal hold trial" in new.refuse("backup", "--archive", "archive")
        for flags in [[], ["--release"]]:
            assert "trial" in newest_record(case.folder).read_text()
            new.run("hold", case.name, "trial", *flags)
            new.run("backup", "--archive", "archive")


def restore_all_but_the_writes(cluster):
    def request(method, url, content, auth):
        if content[:1] not in b"{":
            command.kill()
            return cluster.http.get(f"{cluster.urls[0]}/v1/cluster")
        return cluster.http.request(method, url, content=content, auth=auth)

    link = SimpleNamespace(urls=cluster.urls, http=SimpleNamespace(request=request))
    with Proxy(link, lambda path, request, answer: answer) as proxy:
        command = cluster.spawn("restore", "--archive", "archive", "--url", proxy.url)
        assert command.wait(TIMEOUT_S) == -signal.SIGKILL


def test_a_restore_that_goes_on_with_a_fork_keeps_no_keys_of_the_first_archive(case, tmp_path):
    case.write("lost", idempotency_key="lost")
    case.backup()
    go_back(case.cluster)
    for _ in range(20):
        case.write("since")
    case.backup("fork")
    with Cluster(tmp_path / "new", nodes=1) as new:
        restore_all_but_the_writes(new)
        new.run("restore", "--archive", "fork")
        copy = Case(new, case.name)
        copy.write("lost", idempotency_key="lost")
        assert copy.found() == ["first", "lost", "since"]
