"""`cluster up` brings its cluster back, and `status` tells the truth about it."""

import re
import signal
import subprocess
from pathlib import Path

import pytest

from support import PROGRAM, Cluster, eventually

ALL_CLEAR = "Any one zone can be lost"


@pytest.fixture
def zoned(own_cluster):
    for index, zone in enumerate("abc"):
        config = Path(own_cluster.nodes[index]["command"][3])
        config.write_text(config.read_text().replace('zone = ""', f'zone = "{zone}"'))
        own_cluster.install(index, PROGRAM)
        own_cluster.wait_until_ready()
    own_cluster.client().create_collection("cases")
    eventually("the all-clear", lambda: ALL_CLEAR in own_cluster.run("status"))
    return own_cluster


def dispensable(cluster):
    """The zones that can be lost, as the first node has it."""
    zones = cluster.http.get(cluster.urls[0] + "/v1/cluster").json()["zones"]
    return [zone["name"] for zone in zones if zone["can_be_lost"]]


def indispensable(cluster):
    metrics = cluster.http.get(cluster.urls[0] + "/metrics").text
    return int(re.search(r"^tideline_zones_indispensable (\d+)", metrics, re.M)[1])


def nodes_with(cluster, reason):
    return re.findall(rf"^(n\d) .*, {reason} ", cluster.run("status"), re.M)


def test_no_zone_can_be_lost_during_an_outage(zoned):
    for index in (1, 2):
        zoned.stop(index)
    eventually("the verdict", lambda: dispensable(zoned) == [] and indispensable(zoned) == 3)
    nodes = zoned.http.get(zoned.urls[0] + "/v1/cluster").json()["nodes"]
    assert [node["alive"] for node in nodes] == [True, False, False]
    assert ALL_CLEAR not in zoned.run("status", "--url", zoned.urls[0])


def test_only_its_own_zone_can_be_lost_while_a_node_is_full(zoned):
    def stays_without_room():
        nodes = zoned.http.get(zoned.urls[0] + "/v1/cluster").json()["nodes"]
        return all(node["alive"] for node in nodes) and dispensable(zoned) == ["c"]

    zoned.nodes[2]["command"].append("--memory-limit=16MB")
    zoned.install(2, PROGRAM)
    zoned.client(zoned.urls[0]).collection("cases").write([{"id": "long", "text": "word " * 3_000_000}])
    eventually("the verdict", lambda: stays_without_room() and indispensable(zoned) == 2)
    eventually("the reason", lambda: nodes_with(zoned, "full") == ["n3"])
    zoned.nodes[2]["command"].pop()
    zoned.install(2, PROGRAM)
    eventually("the all-clear", lambda: dispensable(zoned) == ["a", "b", "c"])


#: While the file `bad` exists, syncs of the files with FILES in their paths fail or hang.
BAD_DISK = """
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int file) {
    char link[64], path[4096] = {0};
    sprintf(link, "/proc/self/fd/%d", file);
    while (!access("bad", F_OK) && readlink(link, path, 4095) > 0 && strstr(path, FILES)) {
        if (!HANGS) return errno = EIO, -1;
        usleep(100000);
    }
    return syscall(SYS_fsync, file);
}
int fsync(int file) { return fdatasync(file); }
"""


#: Once the file `bad` exists, each question about free space hangs. The program asks the kernel directly.
HUNG_VOLUME = """
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
static void *hang(void *unused) {
    struct sock_filter steps[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_statfs, 0, 1),
        BPF_STMT(BPF_RET, SECCOMP_RET_USER_NOTIF),
        BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
    };
    int flags = SECCOMP_FILTER_FLAG_TSYNC | SECCOMP_FILTER_FLAG_TSYNC_ESRCH
        | SECCOMP_FILTER_FLAG_NEW_LISTENER;
    while (access("bad", F_OK)) usleep(100000);
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &(struct sock_fprog){4, steps});
    return unused;
}
__attribute__((constructor)) static void begin(void) { pthread_create(&(pthread_t){0}, 0, hang, 0); }
"""


def restart_with_library(zoned, monkeypatch, source, *flags):
    compile = ["cc", "-shared", "-fPIC", *flags, "-xc", "-", "-o", "disk.so"]
    subprocess.run(compile, input=source, text=True, check=True)
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(Path("disk.so").resolve()))
        zoned.install(2, PROGRAM)
    zoned.wait_until_ready()


def test_only_its_own_zone_can_be_lost_while_a_volume_hangs(zoned, monkeypatch):
    restart_with_library(zoned, monkeypatch, HUNG_VOLUME)
    eventually("the all-clear", lambda: dispensable(zoned) == ["a", "b", "c"])
    Path("bad").touch()
    eventually("the verdict", lambda: dispensable(zoned) == ["c"] and indispensable(zoned) == 2)
    eventually("the reason", lambda: nodes_with(zoned, "disk failing") == ["n3"])
    zoned.stop(2)


@pytest.mark.parametrize("files, hangs", [("/log", 0), ("/log", 1), ("/parts", 0)])
def test_only_its_own_zone_can_be_lost_while_a_disk_fails(zoned, monkeypatch, files, hangs):
    restart_with_library(zoned, monkeypatch, BAD_DISK, f'-DFILES="{files}"', f"-DHANGS={hangs}")

    def after_a_write():
        zoned.http.post(zoned.urls[0] + "/v1/collections/cases/write", json={"upsert": [{"id": "a"}]})
        return dispensable(zoned)

    eventually("the all-clear", lambda: after_a_write() == ["a", "b", "c"])
    Path("bad").touch()
    eventually("the verdict", lambda: after_a_write() == ["c"] and indispensable(zoned) == 2)
    eventually("the reason", lambda: after_a_write() and nodes_with(zoned, "disk failing") == ["n3"])
    Path("bad").unlink()
    eventually("the all-clear", lambda: after_a_write() == ["a", "b", "c"])
    eventually("the reason to go", lambda: not nodes_with(zoned, "disk failing"))


def test_a_cluster_comes_back_without_the_node_that_was_removed(tmp_path):
    with Cluster(tmp_path / "cluster", nodes=4) as cluster:
        cluster.client().create_collection("cases").write([{"id": "kept"}])
        cluster.run("cluster", "drain", "n1", "--url", cluster.urls[1])
        cluster.run("cluster", "remove", "n1", "--url", cluster.urls[1])
    with Cluster(tmp_path / "cluster", nodes=4) as cluster:
        assert [node["name"] for node in cluster.nodes] == ["n2", "n3", "n4"]
        assert cluster.client().collection("cases").document("kept").id == "kept"


def test_a_cluster_comes_back_without_the_key_of_its_authority(tmp_path):
    with Cluster(tmp_path / "cluster") as cluster:
        cluster.client().create_collection("cases").write([{"id": "kept"}])
    (tmp_path / "cluster/authority.key").unlink()
    (tmp_path / "cluster/monitor.key").unlink()
    with Cluster(tmp_path / "cluster") as cluster:
        assert cluster.client().collection("cases").document("kept").id == "kept"


def test_the_nodes_stay_up_while_one_waits_for_an_operator(tmp_path):
    with Cluster(tmp_path / "cluster") as cluster:
        for index in range(3):
            cluster.stop(index, signal.SIGTERM)
            cluster.wipe(index)
    with cluster.spawn("cluster", "up", "--secure", "--data", cluster.folder) as launcher:
        try:
            assert any("not ready" in line for line in launcher.stderr)
            assert launcher.poll() is None and cluster.answers(0, "/livez")
        finally:
            launcher.terminate()
