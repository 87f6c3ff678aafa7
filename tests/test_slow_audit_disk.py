import signal
import subprocess
import time
from pathlib import Path

import pytest

from test_archives import Case

#: A sync takes 3 s while the file `slow` exists.
SLOW_DISK = """
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int file) {
    if (!access("slow", F_OK)) sleep(3);
    return syscall(SYS_fdatasync, file);
}
"""


def use_slow_disks(monkeypatch):
    compile = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", "disk.so"]
    subprocess.run(compile, input=SLOW_DISK, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(Path("disk.so").resolve()))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: see docs/known-issues.md")
def test_a_search_ends_by_its_deadline_on_a_node_with_a_slow_disk(own_cluster, monkeypatch):
    case = Case(own_cluster)
    case.write("a")
    own_cluster.stop(2, signal.SIGTERM)
    use_slow_disks(monkeypatch)
    own_cluster.start(2)
    own_cluster.wait_until_ready()

    def seconds_to_search():
        began = time.monotonic()
        case.send("POST", "/search", {"timeout_ms": 500}, node=2)
        return time.monotonic() - began

    assert seconds_to_search() < 2
    Path("slow").touch()
    seconds = seconds_to_search()
    Path("slow").unlink()
    assert seconds < 2
