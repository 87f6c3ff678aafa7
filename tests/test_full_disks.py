"""Disks that another program keeps full."""

import os
import subprocess
from contextlib import suppress

import pytest

from support import Cluster


@pytest.fixture
def disk(tmp_path):
    os.mkdir("disk")
    if subprocess.run("mount -t tmpfs -o size=256m tmpfs disk", shell=True).returncode:
        pytest.skip("a small disk needs root")
    yield tmp_path / "disk"
    subprocess.run(["umount", "--lazy", tmp_path / "disk"])


def fill(disk):
    with open(disk / "other", "ab", buffering=0) as file, suppress(OSError):
        while True:
            file.write(bytes(1 << 20))


def test_the_root_key_revokes_after_a_restart_on_a_disk_that_stays_full(disk):
    with Cluster(disk / "cluster", nodes=1) as cluster:
        cluster.new_key("before", role="read")
        cluster.new_key("after", role="read")
        fill(disk)
        cluster.http.delete(f"{cluster.urls[0]}/v1/keys/before").raise_for_status()
        cluster.stop(0)
        cluster.start(0)
        cluster.wait_until_ready()
        fill(disk)
        # These use up the rest of the journal's last block.
        for number in range(100):
            cluster.http.delete(f"{cluster.urls[0]}/v1/grants/group{number}")
            if not cluster.answers(0, "/readyz"):
                break
        assert cluster.http.delete(f"{cluster.urls[0]}/v1/keys/after").status_code == 200


def test_the_root_key_revokes_after_many_restarts_on_a_disk_that_is_filled_after_each(disk):
    with Cluster(disk / "cluster", nodes=1) as cluster:
        for number in range(8):
            cluster.new_key(f"key{number}", role="read")
        for number in range(8):
            fill(disk)
            cluster.stop(0)
            cluster.start(0)
            cluster.wait_until_ready()
            fill(disk)
            assert cluster.http.delete(f"{cluster.urls[0]}/v1/keys/key{number}").status_code == 200
