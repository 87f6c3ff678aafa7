"""Delays everything that the nodes of a local cluster send each other. Not every kernel has netem, so a proxy stands
before each node's port for peers."""

import collections
import contextlib
import multiprocessing
import re
import resource
import select
import socket
import time
from collections.abc import Iterator

from harness.rig import Member

Address = tuple[str, int]

# The nodes listen here instead, on their usual ports.
HIDDEN_HOST = "127.0.0.2"
NODES_A_PROXY = 32
# While data is waiting, a proxy looks for more this often. So a delay is accurate to about this much.
BEAT_SECONDS = 0.0002


class Proxy:
    def __init__(self, addresses: list[Address], delay_seconds: float) -> None:
        self.delay_seconds, self.poller = delay_seconds, select.epoll()
        self.listeners = {it.fileno(): it for it in map(socket.create_server, addresses)}
        self.pairs: dict[int, tuple[socket.socket, socket.socket]] = {}
        self.waiting: collections.deque[tuple[float, socket.socket, bytes]] = collections.deque()
        for descriptor in self.listeners:
            self.poller.register(descriptor, select.EPOLLIN)

    def run(self) -> None:
        while True:
            ready = self.poller.poll(0 if self.waiting else -1)
            due = time.monotonic() + self.delay_seconds - BEAT_SECONDS
            for descriptor, _ in ready:
                if descriptor in self.pairs:
                    self.take(descriptor, due)
                else:
                    self.accept(self.listeners[descriptor])
            self.give()
            time.sleep(BEAT_SECONDS)

    def accept(self, listener: socket.socket) -> None:
        with contextlib.suppress(OSError):
            near = listener.accept()[0]
            far = socket.create_connection((HIDDEN_HOST, listener.getsockname()[1]))
            for source, sink in ((near, far), (far, near)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self.pairs[source.fileno()] = (source, sink)
                self.poller.register(source, select.EPOLLIN)

    def take(self, descriptor: int, due: float) -> None:
        source, sink = self.pairs[descriptor]
        try:
            data = source.recv(1 << 16)
        except OSError:
            data = b""
        self.waiting.append((due, sink, data))
        if not data:
            self.poller.unregister(source)
            del self.pairs[descriptor]

    def give(self) -> None:
        now = time.monotonic()
        while self.waiting and self.waiting[0][0] <= now:
            _, sink, data = self.waiting.popleft()
            with contextlib.suppress(OSError):
                if data:
                    sink.sendall(data)
                else:
                    sink.shutdown(socket.SHUT_WR)


def serve(addresses: list[Address], delay_seconds: float) -> None:
    most_descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_descriptors, most_descriptors))
    Proxy(addresses, delay_seconds).run()


def hide(node: Member) -> Address:
    """Moves the node's port for peers out of the way, and returns where they will look for it."""
    path = node.home / "node.toml"
    config = path.read_text()
    [(host, port)] = re.findall(r'peer_listen = "(.*):(\d+)"', config)
    path.write_text(config.replace(f'peer_listen = "{host}', f'peer_listen = "{HIDDEN_HOST}'))
    return host, int(port)


@contextlib.contextmanager
def slow_links(nodes: list[Member], delay_ms: float) -> Iterator[None]:
    """Adds `delay_ms` in each direction. The nodes must be new, and not yet started."""
    addresses = [hide(node) for node in nodes if delay_ms]
    count = -(-len(addresses) // NODES_A_PROXY)
    proxies = [multiprocessing.Process(target=serve, args=(addresses[n::count], delay_ms / 1e3)) for n in range(count)]
    for proxy in proxies:
        proxy.start()
    try:
        yield
    finally:
        for proxy in proxies:
            proxy.kill()
            proxy.join()
