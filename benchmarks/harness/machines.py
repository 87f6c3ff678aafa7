"""Many small machines on one Linux machine, and what can go wrong with them. It needs root.

Each is a network namespace with a link of limited speed, and a control group with a share of one core. Their router is
the namespace of this process, which `isolate` cuts off from all other networks.
"""

import contextlib
import fcntl
import os
import queue
import shutil
import signal
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

from harness.rig import kill, output, pinned

ROUTER = "10.200.0.1"
# Short, so that a machine which has used up its share seems slow and not stopped.
PERIOD_US = 10_000
GROUPS = next(path for path in map(Path, ("/sys/fs/cgroup/cpu", "/sys/fs/cgroup")) if path.exists())
LATE_SECONDS = 0.2
TUNSETIFF, TUN_WITHOUT_HEADERS = 0x400454CA, 0x1001


def run(*lines, inside=()):
    for line in lines:
        output([*inside, *line.split()])


def isolate():
    """Starts this program again in a network of its own."""
    if "TIDELINE_ISOLATED" not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"TIDELINE_ISOLATED": "1"})
    for name, value in (("ip_forward", "1"), ("conf/all/rp_filter", "0"), ("conf/default/rp_filter", "0")):
        Path("/proc/sys/net/ipv4", name).write_text(value)
    run("ip link set lo up")
    make_late_route()


def make_late_route():
    """Packets that are routed by table 1 come back late. Not every kernel has netem."""
    device, packets = os.open("/dev/net/tun", os.O_RDWR), queue.SimpleQueue()
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"late", TUN_WITHOUT_HEADERS))
    run("ip link set late up txqueuelen 10000", "ip route add default dev late table 1")

    def take():
        while packet := os.read(device, 1 << 16):
            packets.put((time.monotonic() + LATE_SECONDS, packet))

    def give():
        for due, packet in iter(packets.get, None):
            if (wait := due - time.monotonic()) > 0:
                time.sleep(wait)
            os.write(device, packet)

    for work in (take, give):
        threading.Thread(target=work, daemon=True).start()


def address(number):
    return f"10.200.{1 + number // 250}.{1 + number % 250}"


class Machine(contextlib.AbstractContextManager):
    def __init__(self, number, node, core, share, mbits):
        self.node, self.folder, self.core, self.share = node, node.home, core, share
        self.address, self.link = address(number), f"link{number}"
        self.group = GROUPS / f"tideline-{os.getpid()}-{number}"
        self.group.mkdir()
        self.keeper = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; cat"], stdin=-1, stdout=-1)
        self.keeper.stdout.readline()
        self.inside = ["nsenter", f"--net=/proc/{self.keeper.pid}/ns/net"]
        run(f"ip link add {self.link} type veth peer name eth0 netns {self.keeper.pid}")
        for link, own, peer, inside in (
            (self.link, ROUTER, self.address, ()),
            ("eth0", self.address, ROUTER, self.inside),
        ):
            limit = f"tc qdisc add dev {link} root tbf rate {mbits}mbit burst 256kb latency 20ms"
            run(f"ip address add {own} peer {peer} dev {link}", f"ip link set {link} up", limit, inside=inside)
        run("ip link set lo up", f"ip route add default via {ROUTER}", inside=self.inside)

    def __exit__(self, *_):
        kill([self.node])
        self.keeper.communicate()
        self.group.rmdir()

    def limit(self, share):
        quota = max(1000, round(share * PERIOD_US))
        if (self.group / "cpu.max").exists():
            (self.group / "cpu.max").write_text(f"{quota} {PERIOD_US}")
        else:
            (self.group / "cpu.cfs_period_us").write_text(str(PERIOD_US))
            (self.group / "cpu.cfs_quota_us").write_text(str(quota))

    def start(self):
        self.node.start(within=pinned([self.core], *self.inside), keeps_log=True)
        (self.group / "cgroup.procs").write_text(str(self.node.pid))

    @contextlib.contextmanager
    def killed(self):
        kill([self.node])
        yield
        self.start()

    @contextlib.contextmanager
    def emptied(self):
        with self.killed():
            shutil.rmtree(self.folder / "data")
            yield

    @contextlib.contextmanager
    def paused(self):
        os.kill(self.node.pid, signal.SIGSTOP)
        yield
        os.kill(self.node.pid, signal.SIGCONT)

    def cut_off(self):
        return rules(f"from {self.address} blackhole", f"to {self.address} blackhole")

    def late(self):
        return rules(f"iif {self.link} table 1")

    @contextlib.contextmanager
    def starved(self):
        self.limit(self.share / 4)
        yield
        self.limit(self.share)

    def link_speed(self, size=64 << 20):
        """Bytes a second that one TCP connection brings it."""
        sink = "import socket; c = socket.create_server(('', 7799)); print(flush=True); c = c.accept()[0]\n"
        sink += "while c.recv(1 << 20): pass"
        with subprocess.Popen([*self.inside, sys.executable, "-c", sink], stdout=subprocess.PIPE) as process:
            process.stdout.readline()
            began = time.monotonic()
            output(["bash", "-c", f"head -c {size} /dev/zero > /dev/tcp/{self.address}/7799"])
        return size / (time.monotonic() - began)

    def disk_speed(self, size=256 << 20):
        """Bytes a second that it writes and syncs."""
        began, file = time.monotonic(), self.folder / "ballast"
        run(f"dd if=/dev/zero of={file} bs=4M count={size >> 22} conv=fsync status=none")
        speed = size / (time.monotonic() - began)
        file.unlink()
        return speed


@contextlib.contextmanager
def rules(*lines):
    run(*(f"ip rule add {line}" for line in lines))
    yield
    run(*(f"ip rule del {line}" for line in lines))
