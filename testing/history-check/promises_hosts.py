"""A secured cluster whose nodes each have a process, a network namespace on one bridge, a small disk and
a clock.

It must run inside network, mount and process namespaces of its own, which history.py makes. So nothing
outlives it.
"""

import fcntl
import glob
import json
import os
import random
import resource
import shutil
import signal
import struct
import subprocess
import threading
import time
from contextlib import contextmanager, suppress
from pathlib import Path

DISK_BYTES = 640 << 20
EXT4_SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, struct.pack("I", 2)
FAKETIME = next(
    iter(glob.glob(os.environ.get("FAKETIME_ROOT", "") + "/usr/lib/*/faketime/libfaketimeMT.so.1")), None
)


def run(*command, stdin=None):
    done = subprocess.run(
        [str(part) for part in command], input=stdin, capture_output=True, text=True, timeout=120
    )
    if done.returncode:
        raise RuntimeError(f"{command}: {done.stderr}")
    return done.stdout


def wait_for(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return result


class Node:
    """Faults overlap, so each is counted: the node runs again only when the last fault that stopped it
    has ended."""

    port, secure = 7700, True

    def __init__(self, hosts, number):
        self.hosts, self.name, self.address = hosts, f"n{number}", f"{hosts.subnet}.{number}"
        self.program = hosts.program
        self.disk, self.log, self.clock = (
            hosts.folder / f"{self.name}.{kind}" for kind in ("disk", "log", "clock")
        )
        self.folder, self.filler, self.original = (
            self.disk / "node",
            self.disk / "filler",
            hosts.keys / self.name,
        )
        self.lock, self.process, self.images, self.removed = threading.RLock(), None, [], False
        self.starts = self.stops = self.pauses = 0
        self.starved_at, self.started_at = [], 0
        self._connect(number)
        self.disk.mkdir()
        if hosts.options.disks == "ext4":
            run("mkfs.ext4", "-q", "-m", 0, f"{self.disk}.img", f"{DISK_BYTES >> 10}k")
        self._mount()
        self.set_clock(0)
        self.replace(".", self.original)

    def _connect(self, number):
        self.holder = subprocess.Popen(["unshare", "-n", "sleep", "infinity"])
        wait_for(
            lambda: os.readlink(f"/proc/{self.holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 30
        )
        self.inside = ["nsenter", "-t", str(self.holder.pid), "-n"]
        run(
            "ip",
            "link",
            "add",
            f"v{self.hosts.recorder.site}-{number}",
            "up",
            "master",
            self.hosts.hub,
            "type",
            "veth",
            "peer",
            "eth0",
            "netns",
            self.holder.pid,
        )
        run(
            *self.inside,
            "ip",
            "-batch",
            "-",
            stdin=f"link set lo up\naddr add {self.address}/24 dev eth0\nlink set eth0 up\n",
        )

    def _mount(self):
        if self.hosts.options.disks == "ext4":
            device = run("losetup", "--find", "--show", f"{self.disk}.img").strip()
            run("mount", device, self.disk)
            run("losetup", "--detach", device)  # It goes when it is unmounted.
        else:
            run("mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "tmpfs", self.disk)

    def note(self, op, **fields):
        self.hosts.recorder.note(op, node=self.name, **fields)

    # The process

    def start(self):
        environment = {
            **os.environ,
            "TIDELINE_SMALL_THRESHOLDS": str(self.hosts.options.small).lower(),
            "RUST_BACKTRACE": "0",
        }
        if "clock" in self.hosts.options.faults:
            environment.update(
                LD_PRELOAD=FAKETIME,
                FAKETIME_TIMESTAMP_FILE=str(self.clock),
                FAKETIME_CACHE_DURATION="1",
                FAKETIME_DONT_FAKE_MONOTONIC="1",
                FAKETIME_FORCE_MONOTONIC_FIX="0",
            )
        loses_cutoffs = random.random() < 0.2
        command = [
            self.program,
            "node",
            "--config",
            self.folder / "node.toml",
            "--threads",
            "2",
            "--memory-limit",
            self.hosts.options.memory_limit,
        ]
        with open(self.log, "a") as log:
            print(f"--- started at {self.hosts.recorder.now():.2f} s", file=log, flush=True)
            self.process = subprocess.Popen(
                self.inside + command + ["--lose-cutoffs"] * loses_cutoffs,
                stdout=log,
                stderr=log,
                env=environment,
            )
        self.starts, self.started_at = self.starts + 1, self.hosts.recorder.now()
        self.note("up", loses_cutoffs=loses_cutoffs, program=self.program)
        if self.pauses:
            self.note("paused")
            self.process.send_signal(signal.SIGSTOP)

    def notice_exit(self):
        """Records a process that has ended by itself."""
        with self.lock:
            if self.process and self.process.poll() is not None:
                self.note("down", t0=self.hosts.recorder.now() - 1)
                self.note(
                    "exit",
                    status=self.process.returncode,
                    removed=self.removed,
                    log=self.log.read_text()[-500:],
                    starved_at_start=any(-1 < moment - self.started_at < 3 for moment in self.starved_at),
                )
                self.process = None

    def stop(self, number=signal.SIGKILL):
        with self.lock:
            self.notice_exit()
            self.stops += 1
            if process := self.process:
                self.note("down")
                self.process = None
                process.send_signal(number)
                process.send_signal(signal.SIGCONT)
                try:
                    status = process.wait(40)
                except subprocess.TimeoutExpired:
                    process.kill()
                    status = process.wait()
                if number == signal.SIGTERM and self.hosts.recorder.now() > self.started_at + 2:
                    self.note(
                        "terminated", status=status, is_old=process.args[4] == self.hosts.options.upgrade_from
                    )

    def revive(self):
        with self.lock:
            self.notice_exit()
            if not (self.process or self.stops or self.removed):
                self.start()

    def release(self):
        with self.lock:
            self.stops -= 1
            self.revive()

    @contextmanager
    def paused(self):
        self._pause(1, "paused", signal.SIGSTOP)
        try:
            yield
        finally:
            self._pause(-1, "resumed", signal.SIGCONT)

    def _pause(self, step, word, number):
        with self.lock:
            self.pauses += step
            if self.process and (step > 0 or not self.pauses):
                self.note(word)
                self.process.send_signal(number)

    def set_clock(self, seconds_ahead):
        self.clock.with_suffix(".new").write_text(f"{seconds_ahead:+d}\n")
        self.clock.with_suffix(".new").replace(self.clock)

    # The disk

    def take_image(self):
        """Copies the folder as a crash would leave it. The first image is kept, and the last two."""
        image = self.hosts.folder / "images" / f"{self.name}-{self.hosts.recorder.now():.3f}"
        with self.lock, self.paused():
            wait_for(self._is_still, 10)
            shutil.copytree(self.folder, image)
            self.images.append(image)
            if len(self.images) > 3:
                shutil.rmtree(self.images.pop(1))

    def _is_still(self):
        try:
            tasks = Path(f"/proc/{self.process.pid}/task").iterdir() if self.process else []
            return all((task / "stat").read_text().rpartition(") ")[2][0] in "TZ" for task in tasks)
        except OSError:
            return False

    def replace(self, part, image):
        """Makes `part` of the folder ("data" or ".") what it is in an image, or empty. The node must be
        down."""
        with self.lock:
            self.record_audit_log()
            self.filler.unlink(missing_ok=True)
            target = (self.folder / part).resolve()
            shutil.rmtree(target, ignore_errors=True)
            shutil.copytree(image / part, target) if image and (image / part).exists() else target.mkdir()
            run("sync", "-f", self.disk)

    def flip_bit(self, part, rng):
        with self.lock:
            try:
                path = rng.choice(
                    [
                        path
                        for path in (self.folder / part).rglob("*")
                        if path.is_file() and path.stat().st_size
                    ]
                )
                with open(path, "r+b", buffering=0) as file:
                    at = rng.randrange(path.stat().st_size)
                    os.pwrite(
                        file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1 << rng.randrange(8)]), at
                    )
                self.note("flipped", file=str(path.relative_to(self.folder)), at=at)
            except (OSError, IndexError, ValueError):
                pass  # The node has just removed the file.

    def fill(self, leaving):
        with self.lock:
            self.starved_at.append(self.hosts.recorder.now())
            step = DISK_BYTES
            try:
                with open(self.filler, "ab") as file:
                    while (step := min(step, shutil.disk_usage(self.disk).free - leaving)) >= 1024:
                        try:
                            os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, step)
                        except OSError:
                            step //= 2
            except OSError:
                pass  # There is no room even for the filler.

    def make_room(self):
        with self.lock:
            self.filler.unlink(missing_ok=True)

    def fail_disk(self):
        """From now on, every use of the disk is an I/O error."""
        self.starved_at.append(self.hosts.recorder.now())
        with suppress(OSError):  # It has failed already.
            descriptor = os.open(self.disk, os.O_RDONLY)
            try:
                fcntl.ioctl(descriptor, EXT4_SHUTDOWN, WITHOUT_FLUSH)
            finally:
                os.close(descriptor)

    def freeze_disk(self, seconds):
        with self.lock:
            self.note("stalled")
            run("fsfreeze", "--freeze", self.disk)
            try:
                time.sleep(seconds)
            finally:
                run("fsfreeze", "--unfreeze", self.disk)
                self.note("unstalled")

    def withhold_descriptors(self, seconds):
        with self.lock, suppress(OSError):
            if self.process:
                self.note("stalled")
                self.starved_at.append(self.hosts.recorder.now())
                limits = resource.prlimit(self.process.pid, resource.RLIMIT_NOFILE)
                resource.prlimit(self.process.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
                time.sleep(seconds)
                resource.prlimit(self.process.pid, resource.RLIMIT_NOFILE, limits)
                self.note("unstalled")

    def lose_power(self):
        """Drops all that wasn't synced. The node must be down."""
        with self.lock:
            self.note("power-lost")
            self.fail_disk()
            wait_for(lambda: not subprocess.run(["umount", self.disk], capture_output=True).returncode, 20)
            self._mount()
            self.make_room()  # The filler's removal may not have been synced.

    def record_audit_log(self):
        lines, torn = [], []
        for path in sorted(self.folder.glob("audit/*.jsonl")):
            for line in path.read_text(errors="replace").splitlines():
                try:
                    fields = json.loads(line)
                    lines.append([fields["request"], fields["stage"], fields["key"], fields.get("status")])
                except (ValueError, KeyError):
                    torn.append(line[:500])
        self.note("audit-log", lines=lines, torn=torn)

    def contents(self):
        for path in [self.log, *self.folder.rglob("*")]:
            try:
                yield str(path.relative_to(self.hosts.folder)), path.read_bytes()
            except OSError:
                pass


class Hosts:
    def __init__(self, options, folder, recorder):
        self.options, self.program, self.folder, self.recorder = options, options.program, folder, recorder
        self.subnet, self.hub = f"10.77.{recorder.site}", f"hub{recorder.site}"
        self.program = options.upgrade_from or options.program
        self.keys, self.rules, self.rules_lock, self.closed = (
            folder / "keys",
            {},
            threading.Lock(),
            threading.Event(),
        )
        run(
            "ip",
            "-batch",
            "-",
            stdin=f"link set lo up\nlink add {self.hub} up type bridge\naddr add {self.subnet}.254/24 dev {self.hub}\n",
        )
        run(
            self.program,
            "cluster",
            "init",
            "--folder",
            self.keys,
            *(self.host(n + 1) for n in range(options.nodes)),
        )
        recorder.trust(self.keys / "authority.pem")
        recorder.secrets.update(
            {name: (self.keys / f"{name}.key").read_text().strip() for name in ("root", "monitor")}
        )
        self.all = [Node(self, number + 1) for number in range(options.nodes)]
        for task in self._supervise, self._watch_machine:
            threading.Thread(target=task, daemon=True).start()

    def host(self, number):
        return f"{self.subnet}.{number}" + f"@z{number % 3}" * getattr(self.options, "zones", False)

    def _watch_machine(self):
        """Notes when this whole machine stands still, or the disk with the logs, so that no node is
        blamed for it."""
        with open(self.folder / "pulse", "wb", buffering=0) as pulse:
            while not self.closed.is_set():
                t0 = self.recorder.now()
                time.sleep(0.2)
                pulse.write(b".")
                if self.recorder.now() > t0 + 2 and not self.closed.is_set():
                    self.recorder.note("machine-stalled", t0=t0)

    def _supervise(self):
        """Starts the nodes, and starts again any that ends by itself, as systemd would."""
        while not self.closed.wait(0.4):
            for node in self.all:
                if node.lock.acquire(blocking=False):
                    node.revive()
                    node.lock.release()

    @property
    def nodes(self):
        return [node for node in self.all if not node.removed]

    def add(self):
        number = len(self.all) + 1
        run(self.program, "cluster", "add", "--folder", self.keys, self.host(number))
        self.all = self.all + [Node(self, number)]

    def is_ready(self, node):
        return self.recorder.call("ready", node, "GET", "/readyz", key=None, patience=3)["status"] == 200

    def status(self):
        """What some node says of the cluster."""
        for node in random.sample(self.nodes, len(self.nodes)):
            if node.process and not node.pauses:
                entry = self.recorder.call("status", node, "GET", "/v1/cluster", key="monitor", patience=2)
                if entry["status"] == 200 and entry["reply"]["nodes"]:
                    return entry["reply"]
        return {"leader": None, "nodes": [], "shards": []}

    @contextmanager
    def cut(self, links, action="drop"):
        """Applies an nftables action to the packets of each (from, to). Clients always reach every node."""
        name = object()
        self._set_rules(
            name, [(source, target, action) for source, target in links], {target for _, target in links}
        )
        try:
            yield
        finally:
            self._set_rules(name, [], {target for _, target in links})

    def _set_rules(self, name, rules, targets):
        with self.rules_lock:
            self.rules[name] = rules
            for node in targets:
                lines = [
                    f"ip saddr {source.address} {action}"
                    for rules in self.rules.values()
                    for source, target, action in rules
                    if target is node
                ]
                run(
                    *node.inside,
                    "nft",
                    "-f",
                    "-",
                    stdin="\n".join(
                        [
                            "flush ruleset",
                            "table ip faults { chain input { type filter hook input priority 0;",
                            *lines,
                            "}",
                            "}",
                            "",
                        ]
                    ),
                )

    def close(self):
        self.closed.set()
        for node in self.all:
            node.stop()
            node.record_audit_log()
            if self.options.keep_disks:
                node.make_room()
                shutil.copytree(node.folder, self.folder / node.name)
            subprocess.run(["umount", self.folder / f"{node.name}.disk"])
            Path(f"{node.disk}.img").unlink(missing_ok=True)
        shutil.rmtree(self.folder / "images", ignore_errors=True)
