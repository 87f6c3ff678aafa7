"""Stopped clusters that earlier programs made, from their packs."""

import json
import shutil
import socket
import subprocess
import tarfile
import tomllib
from contextlib import contextmanager, suppress
from pathlib import Path

from support import PROGRAM, ROOT, Cluster, eventually, forget_places

STAGED = ROOT / "tests/fixtures/staged"


def unpack(path, folder):
    """Makes the cluster's folder, with new certificates. Returns the nodes' addresses."""
    with tarfile.open(path) as pack:
        configs = [name for name in pack.getnames() if name.endswith("/node.toml")]
        hosts = [tomllib.load(pack.extractfile(name))["listen"] for name in configs]
        init = [PROGRAM, "cluster", "init", "--folder", folder, *hosts]
        subprocess.run(init, check=True, stdout=subprocess.DEVNULL)
        for marks in Path(folder).glob("*/marks"):
            shutil.rmtree(marks)
        pack.extractall(folder, filter="data")
    return hosts


@contextmanager
def stopped_cluster(path):
    """The log records the addresses, so tests take turns by holding a UDP port.

    `cluster up` reserves a port's number whatever its host, so packs on different hosts must take turns too.
    """
    port = unpack(path, "old")[0].split(":")[1]
    with socket.socket(type=socket.SOCK_DGRAM) as turn:

        def take_turn():
            with suppress(OSError):
                return turn.bind(("127.77.0.1", int(port) + 1)) is None

        eventually("the pack's ports", take_turn)
        forget_places()
        yield Path("old").resolve()


@contextmanager
def upgraded(staging):
    """What a function of stage_old_clusters.py left, under today's program: the cluster, and its notes.

    The files that it wrote, such as archives, are copied to the current folder.
    """
    with stopped_cluster(STAGED / f"{staging}.tar.gz") as folder:
        shutil.copytree(folder / "files", ".", dirs_exist_ok=True)
        with Cluster(folder, nodes=len(list(folder.glob("*/node.toml")))) as cluster:
            yield cluster, json.loads((folder / "notes.json").read_text())
