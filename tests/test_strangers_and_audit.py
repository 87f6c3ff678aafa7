"""What strangers can take from a node, and what its audit log records when the disk is full."""

import http.client
import json
import os
import re
import resource
import select
import selectors
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import httpx
import pytest

from support import PROGRAM, TIMEOUT_S, eventually, memory_mib

MIB = 1 << 20
MEMORY_LIMIT_MIB = 128
CASES = "/v1/collections/cases"
PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
DATA, HEADERS, RESET, SETTINGS, PING, WINDOW, UNKNOWN = 0, 1, 3, 4, 6, 8, 0xEE

needs_mounts = pytest.mark.skipif(
    os.geteuid() != 0 or subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode != 0,
    reason="only root can mount a small disk",
)


class Node:
    """One `tideline serve` with keys. With `disk_mib`, the folder `disk` is a disk of that size."""

    def __init__(self, folder, *flags, disk_mib=None, data=None, threads=2, documents=True):
        key = subprocess.check_output([PROGRAM, "key", "root", folder / "root.key"], text=True)
        self.root, self.log = (folder / "root.key").read_text().strip(), folder / "node.log"
        self.has_documents = documents
        (disk := folder / "disk").mkdir()
        command = [
            PROGRAM,
            "serve",
            "--data",
            data or disk / "data",
            "--listen",
            "127.0.0.1:0",
            "--threads",
            str(threads),
        ]
        command += ["--root-key-hash", key.strip(), *flags]
        if disk_mib:
            mount = f'mount -t tmpfs -o size={disk_mib}m tmpfs "$0" && exec "$@"'
            command = ["unshare", "--mount", "sh", "-c", mount, disk, *command]
        with self.log.open("w") as log:
            environment = {**os.environ, "TIDELINE_LOG": "info"}
            self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, env=environment)
        self.port = int(re.search(rb"127\.0\.0\.1:(\d+)", self.process.stdout.readline())[1])
        self.disk = Path(f"/proc/{self.process.pid}/root{disk}")

    def __enter__(self):
        eventually("the node", lambda: self.ask("", "GET /readyz")[0] == 200)
        assert self.ask(self.root, f"PUT {CASES}", {"shards": 1})[0] == 200
        if self.has_documents:
            assert self.ask(self.root, f"POST {CASES}/write", {"upsert": [{"id": "ABC-1"}]})[0] == 200
        self.key = json.loads(self.ask(self.root, "PUT /v1/keys/ada", {"role": "write"})[1])["secret"]
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.communicate()

    def ask(self, key, request, body=None, **headers):
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=TIMEOUT_S)
        headers = {name.replace("_", "-"): value for name, value in headers.items()}
        try:
            headers["authorization"] = f"Bearer {key}"
            connection.request(*request.split(), body and json.dumps(body), headers)
            response = connection.getresponse()
            return response.status, response.read()
        finally:
            connection.close()

    def connect(self):
        return socket.create_connection(("127.0.0.1", self.port), timeout=TIMEOUT_S)

    def http2(self):
        return httpx.Client(
            base_url=f"http://127.0.0.1:{self.port}",
            http1=False,
            http2=True,
            timeout=TIMEOUT_S,
            trust_env=False,
        )

    def peak_mib(self):
        return memory_mib(self.process.pid, "VmHWM")

    def file_pages_mib(self):
        """The limit is for the memory that no file backs. The program's own pages are about 40 MiB more."""
        return memory_mib(self.process.pid, "RssFile")

    def begin(self, request, name, length, sent=b""):
        """Sends the head of a request, and as much of what follows as is given."""
        client = self.connect()
        head = f"{request} HTTP/1.1\r\nhost: localhost\r\nauthorization: Bearer {self.key}\r\n"
        client.sendall(f"{head}x-request-id: {name}\r\ncontent-length: {length}\r\n\r\n".encode() + sent)
        return client

    def metric(self, name):
        return float(re.search(rf"^{name} (\S+)", self.ask(self.root, "GET /metrics")[1].decode(), re.M)[1])

    def lines(self, name):
        texts = [path.read_text() for path in sorted((self.disk / "data/audit").iterdir())]
        return [json.loads(line) for line in "".join(texts).splitlines() if f'"request":"{name}"' in line]

    def free_bytes(self):
        disk = os.statvfs(self.disk)
        return disk.f_bavail * disk.f_frsize

    def fill_disk(self, leaving):
        with (self.disk / "filler").open("wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, self.free_bytes() - leaving)

    def fill_audit_log(self, key):
        """Sends requests with long lines until they are refused, and then ones with short lines."""
        for request in [f"GET /v1/whoami?{'x' * 1000}", "GET /v1/whoami"]:
            assert any(self.ask(key, request)[0] == 507 for _ in range(3000)), "the log never was full"


def frame(kind, flags, stream, payload=b""):
    return len(payload).to_bytes(3, "big") + bytes([kind, flags]) + stream.to_bytes(4, "big") + payload


def get(number, path, more_headers=b""):
    pseudo_headers = b"\x82\x86\x04" + bytes([len(path)]) + path + b"\x01\x09localhost"
    return frame(HEADERS, 5, 1 + 2 * number, pseudo_headers + more_headers)


def expanding_headers():
    """The first request puts a header into the table, and the others name it at a byte each time."""
    requests = [get(number, b"/livez", b"\xbe" * 470) for number in range(1, 4000)]
    return 8, frame(SETTINGS, 0, 0) + get(0, b"/livez", b"\x40\x01a\x00") + b"".join(requests)


def unfinished_frames():
    return 700, frame(SETTINGS, 0, 0) + frame(UNKNOWN, 0, 0, bytes(256 << 10))[:-1]


def unread_answers():
    no_window = frame(SETTINGS, 0, 0, b"\0\4\0\0\0\0")
    return 150, no_window + b"".join(get(number, b"/openapi.json") for number in range(16))


@pytest.mark.parametrize("attack", [expanding_headers, unfinished_frames, unread_answers])
def test_strangers_keep_a_node_within_its_memory_limit(tmp_path, attack):
    connections, message = attack()
    with Node(tmp_path, "--memory-limit", f"{MEMORY_LIMIT_MIB}MiB") as node, ExitStack() as clients:
        for client in [clients.enter_context(node.connect()) for _ in range(connections)]:
            with suppress(OSError):
                client.settimeout(1)
                client.sendall(PREFACE + message)
        assert node.ask(node.key, f"GET {CASES}")[0] == 200
        time.sleep(1)
        assert node.peak_mib() < MEMORY_LIMIT_MIB


def test_the_headers_of_a_client_with_a_key_keep_a_node_within_its_memory_limit(tmp_path):
    with Node(tmp_path, "--memory-limit", f"{MEMORY_LIMIT_MIB}MiB") as node, node.connect() as client:
        bearer = f"Bearer {node.key}".encode()
        key = b"\x57" + bytes([len(bearer)]) + bearer
        client.sendall(PREFACE + frame(SETTINGS, 0, 0) + get(0, b"/v1/whoami", key + b"\x40\x01a\x00"))
        answer = b""
        while b'"ada"' not in answer:
            answer += client.recv(MIB) or pytest.fail("the key was refused")
        # Each search waits for a body that never comes.
        path = f"{CASES}/search".encode()
        head = b"\x83\x86\x04" + bytes([len(path)]) + path + b"\x01\x09localhost\xbf" + b"\xbe" * 470
        with suppress(OSError):
            client.sendall(b"".join(frame(HEADERS, 4, 1 + 2 * number, head) for number in range(1, 4000)))
            client.sendall(frame(PING, 0, 0, b"all read"))
            while b"all read" not in answer and (more := client.recv(MIB)):
                answer += more
        if node.peak_mib() >= MEMORY_LIMIT_MIB:
            raise MemoryError(f"the node took {node.peak_mib()} MiB")


def log_in(node, client):
    """Shows the key over HTTP/2, and leaves it in the table of headers, behind an empty header."""
    bearer = f"Bearer {node.key}".encode()
    key = b"\x57" + bytes([len(bearer)]) + bearer
    window = frame(WINDOW, 0, 0, (1 << 30).to_bytes(4, "big"))
    client.sendall(PREFACE + frame(SETTINGS, 0, 0) + window + get(0, b"/v1/whoami", key + b"\x40\x01a\x00"))
    frames = frames_from(client)
    next(kind for kind, _ in frames if kind in (DATA, RESET))
    return frames


def frames_from(client):
    """The type and the payload of each frame that arrives."""
    with client.makefile("rb") as reader:
        while len(head := reader.read(9)) == 9:
            yield head[3], reader.read(int.from_bytes(head[:3], "big"))


def post(number, route, more_headers=b""):
    path = f"{CASES}/{route}".encode()
    head = b"\x83\x86\x04" + bytes([len(path)]) + path + b"\x01\x09localhost\xbf" + more_headers
    return frame(HEADERS, 4, 1 + 2 * number, head)


def waiting_searches():
    return b"".join(post(number, "search") for number in range(1, 4000))


def trailers_of_waiting_writes():
    """The first writes never send their bodies, so the others are not read."""
    trailers = (frame(HEADERS, 5, 1 + 2 * number, b"\xbe" * 470) for number in range(2100, 3100))
    return b"".join([*(post(number, "write") for number in range(1, 3100)), *trailers])


def trailers_of_waiting_small_writes():
    """Only writes that announce small bodies may wait in such numbers."""
    ends = (data(it, 1) + frame(HEADERS, 5, 1 + 2 * it, b"\xbe" * 470) for it in range(2100, 3100))
    return b"".join([*(post(number, "write", b"\x0f\x0d\x011") for number in range(1, 3100)), *ends])


@pytest.mark.parametrize(
    "attack", [waiting_searches, trailers_of_waiting_writes, trailers_of_waiting_small_writes]
)
def test_the_http2_requests_of_all_connections_share_one_bound(tmp_path, attack):
    with Node(tmp_path, "--memory-limit", f"{MEMORY_LIMIT_MIB}MiB") as node, ExitStack() as clients:
        for client in [clients.enter_context(node.connect()) for _ in range(4)]:
            with suppress(OSError):
                frames = log_in(node, client)
                client.sendall(attack() + frame(PING, 0, 0, b"all read"))
                any(kind == PING for kind, _ in frames)
        time.sleep(0.5)
        assert node.ask(node.key, f"GET {CASES}")[0] == 200
        assert node.peak_mib() < MEMORY_LIMIT_MIB


def data(number, length):
    return frame(DATA, 0, 1 + 2 * number, bytes(length))


def wait_until_read(client, frames):
    client.sendall(frame(PING, 0, 0, b"all read"))
    assert any(kind == PING for kind, _ in frames), "the node hung up"


LARGE_LENGTH = b"\x0f\x0d\x0860000000"


def test_the_bodies_of_waiting_http2_writes_keep_a_node_within_its_memory_limit(tmp_path):
    """Each write announces 60 MB, so only a few are let in, and it sends what its window allows."""
    with Node(tmp_path, "--memory-limit", f"{MEMORY_LIMIT_MIB}MiB") as node, ExitStack() as clients:
        for client in [clients.enter_context(node.connect()) for _ in range(4)]:
            frames = log_in(node, client)
            client.sendall(frame(SETTINGS, 1, 0))
            for number in range(1, 200):
                client.sendall(post(number, "write", LARGE_LENGTH) + data(number, 250_000))
            wait_until_read(client, frames)
        assert node.peak_mib() < MEMORY_LIMIT_MIB


def send_scattered_bytes(client, numbers, rounds):
    """Each byte of a body arrives in a read buffer of its own, which is otherwise full of padding."""
    padding = frame(UNKNOWN, 0, 0, bytes(16 << 10))
    for _ in range(rounds):
        client.sendall(b"".join(data(number, 1) + padding for number in numbers))


def test_the_scattered_bytes_of_searches_keep_a_node_within_its_memory_limit(tmp_path):
    with Node(tmp_path, "--memory-limit", f"{MEMORY_LIMIT_MIB}MiB") as node, node.connect() as client:
        frames, numbers = log_in(node, client), range(1, 1500)
        client.sendall(b"".join(post(number, "search") for number in numbers))
        for _ in range(15):
            send_scattered_bytes(client, numbers, 1)
            wait_until_read(client, frames)
        assert node.peak_mib() < MEMORY_LIMIT_MIB


def test_the_scattered_bytes_of_waiting_writes_keep_a_node_within_its_memory_limit(tmp_path):
    with Node(tmp_path, "--memory-limit", f"{MEMORY_LIMIT_MIB}MiB") as node, node.connect() as client:
        frames, numbers = log_in(node, client), range(1, 41)
        client.sendall(b"".join(post(number, "write", LARGE_LENGTH) for number in numbers))
        send_scattered_bytes(client, numbers, 1000)
        wait_until_read(client, frames)
        assert node.peak_mib() < MEMORY_LIMIT_MIB


def allow_connections(count):
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    if most_files < 2 * count:
        pytest.skip("too few files may be open")
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))


def test_the_buffers_of_connections_with_a_key_keep_a_node_within_its_memory_limit(tmp_path):
    """Each has sent a body that filled its buffer, and stays open. Those without room are served too."""
    count, body = 3000, b"{}" + b" " * 100_000
    allow_connections(count)
    with Node(tmp_path, "--memory-limit", f"{MEMORY_LIMIT_MIB}MiB") as node, ExitStack() as clients:
        for _ in range(count):
            client = clients.enter_context(node.begin(f"POST {CASES}/search", "large", len(body), body))
            assert client.recv(12) == b"HTTP/1.1 200"
            assert node.peak_mib() < MEMORY_LIMIT_MIB


def test_idle_connections_with_a_key_leave_room_for_http2(tmp_path):
    allow_connections(1000)
    with Node(tmp_path, "--memory-limit", f"{MEMORY_LIMIT_MIB}MiB") as node, ExitStack() as clients:
        for _ in range(1000):
            client = clients.enter_context(node.begin("GET /v1/whoami", "idle", 0))
            assert client.recv(12) == b"HTTP/1.1 200"
        frames, numbers = log_in(node, client := clients.enter_context(node.connect())), range(1, 41)
        client.sendall(b"".join(post(number, "search") for number in numbers))
        client.sendall(b"".join(frame(DATA, 1, 1 + 2 * number, b"{}") for number in numbers))
        outcomes = (kind for kind, _ in frames if kind in (HEADERS, RESET))
        assert [next(outcomes) for _ in numbers] == [HEADERS] * len(numbers)


def test_uploads_are_answered_while_other_connections_have_all_the_room(tmp_path):
    allow_connections(1000)
    with Node(tmp_path, "--memory-limit", f"{MEMORY_LIMIT_MIB}MiB") as node, ExitStack() as clients:
        for _ in range(930):
            log_in(node, clients.enter_context(node.connect()))
        body = b"{" + b" " * 400_000
        begun = (node.begin(f"POST {CASES}/search", "upload", len(body) + 1, body) for _ in range(30))
        uploads = [clients.enter_context(upload) for upload in begun]
        time.sleep(0.5)
        for upload in uploads:
            upload.sendall(b"}")
            assert upload.recv(8) == b"HTTP/1.1"


def test_idle_http2_connections_give_up_their_room_when_it_is_short(tmp_path):
    """They would otherwise keep it for 100 s, which is longer than this test waits."""
    allow_connections(1000)
    with Node(tmp_path, "--memory-limit", f"{MEMORY_LIMIT_MIB}MiB") as node, ExitStack() as clients:
        closed, began = select.poll(), time.monotonic()
        for _ in range(800):
            log_in(node, client := clients.enter_context(node.connect()))
            closed.register(client, select.POLLRDHUP)
        assert closed.poll(60_000)
        # The Python client uses a connection again for 5 s, and must not find it closing.
        assert time.monotonic() - began >= 7


def test_uploads_over_http2_are_answered_beside_connections_that_have_sent_large_frames(tmp_path):
    with Node(tmp_path, "--memory-limit", f"{MEMORY_LIMIT_MIB}MiB") as node, ExitStack() as clients:
        body, headers = b'{"delete": ["a"]}' + b" " * 900_000, {"authorization": f"Bearer {node.key}"}
        for _ in range(180):
            client = clients.enter_context(node.http2())
            assert client.post(f"{CASES}/write", content=body, headers=headers).is_success


def test_the_large_frames_of_connections_with_a_key_keep_a_node_within_its_memory_limit(tmp_path):
    with Node(tmp_path, "--memory-limit", f"{MEMORY_LIMIT_MIB}MiB") as node, ExitStack() as clients:
        for _ in range(600):
            with suppress(OSError):
                log_in(node, client := clients.enter_context(node.connect()))
                client.sendall(frame(UNKNOWN, 0, 0, bytes(256 << 10))[:-1])
        assert node.ask(node.key, f"GET {CASES}")[0] == 200
        assert node.peak_mib() < MEMORY_LIMIT_MIB


def test_a_client_that_fills_several_budgets_keeps_a_node_within_its_memory_limit(tmp_path):
    with Node(tmp_path, "--memory-limit", f"{MEMORY_LIMIT_MIB}MiB") as node, ExitStack() as clients:
        searcher = clients.enter_context(node.connect())
        frames = log_in(node, searcher)
        for _ in range(600):
            with suppress(OSError, StopIteration):
                log_in(node, client := clients.enter_context(node.connect()))
                client.sendall(frame(UNKNOWN, 0, 0, bytes(256 << 10))[:-1])
        searcher.sendall(waiting_searches())
        wait_until_read(searcher, frames)
        time.sleep(0.5)
        assert node.peak_mib() < MEMORY_LIMIT_MIB


def fill_connections(node, clients):
    for _ in range(500):
        log_in(node, clients.enter_context(node.connect()))


def fill_bodies(node, clients):
    """Neither the writes nor the search get their last byte."""
    for route, length in [("write", 1_900_000)] * 8 + [("search", 40_000_000)]:
        with suppress(OSError):
            clients.enter_context(node.begin(f"POST {CASES}/{route}", "long", length + 1, b" " * length))


def fill_answers(node, clients):
    """The client takes none of them."""
    frames = log_in(node, client := clients.enter_context(node.connect()))
    client.sendall(frame(SETTINGS, 0, 0, b"\0\4\0\0\0\0"))
    for number in range(1, 70):
        client.sendall(post(number, "search") + frame(DATA, 1, 1 + 2 * number, b'{"include": ["text"]}'))
        any(kind in (HEADERS, RESET) for kind, _ in frames)


def fill_requests(node, clients):
    frames = log_in(node, client := clients.enter_context(node.connect()))
    client.sendall(waiting_searches() + frame(PING, 0, 0, b"all read"))
    any(kind == PING for kind, _ in frames)


@pytest.mark.parametrize("first", range(4))
def test_the_budgets_for_clients_share_what_a_node_has_left(tmp_path, first):
    """The limit is for the memory that no file backs, so the program's own pages are left out."""
    steps = [fill_connections, fill_bodies, fill_requests, fill_answers]
    with Node(tmp_path, "--memory-limit", f"{MEMORY_LIMIT_MIB}MiB") as node, ExitStack() as clients:
        document = {"id": "long", "text": "a " * 250_000}
        assert node.ask(node.key, f"POST {CASES}/write", {"upsert": [document]})[0] == 200
        for step in steps[first:] + steps[:first]:
            # A connection that finds no room stays in the lobby, and may be evicted from there.
            with suppress(OSError, StopIteration):
                step(node, clients)
            status = Path(f"/proc/{node.process.pid}/status").read_text()
            assert int(re.search(r"RssAnon:\s+(\d+)", status)[1]) >> 10 < MEMORY_LIMIT_MIB
        assert node.ask(node.key, f"GET {CASES}")[0] == 200


def test_the_candidates_of_a_search_do_not_keep_its_own_answer_out(tmp_path):
    """Clients share 7 MiB of this node, as they do of a larger one that is full. The candidates need more."""
    with Node(tmp_path, "--memory-limit", "40MiB", documents=False) as node:
        body = b'{"k": 100000}' + b" " * 600_000
        with node.begin(f"POST {CASES}/search", "deep", len(body), body) as client:
            assert client.recv(12) == b"HTTP/1.1 200"


@pytest.mark.parametrize(("limit_mib", "searches", "allowed"), [(56, 20, {200, 429}), (128, 1, {200})])
def test_a_deep_search_keeps_a_small_full_node_within_its_memory_limit(
    tmp_path, limit_mib, searches, allowed
):
    """The smaller node gets full."""
    statuses, peak_mib = search_deeply(tmp_path, limit_mib, searches)
    assert statuses <= allowed
    assert peak_mib < limit_mib


def test_a_small_node_serves_deep_searches_in_a_row_within_its_memory_limit(tmp_path):
    statuses, peak_mib = search_deeply(tmp_path, 128, 20)
    assert statuses <= {200, 429}
    if statuses != {200} or peak_mib >= 128:
        raise MemoryError(f"the node answered {statuses} and took {peak_mib} MiB")


def search_deeply(folder, limit_mib, searches):
    """Returns the statuses, and the peak of the searches alone, without the program's own pages."""
    with Node(folder, "--memory-limit", f"{limit_mib}MiB", documents=False) as node:
        load_bare_documents(node)
        process = Path(f"/proc/{node.process.pid}")
        wait_until_idle(process)
        (process / "clear_refs").write_text("5")
        statuses = {node.ask(node.key, f"POST {CASES}/search", {"k": 100_000})[0] for _ in range(searches)}
        peak_mib = node.peak_mib() - node.file_pages_mib()
        assert node.ask(node.key, f"POST {CASES}/search", {"k": 1000})[0] == 200
        return statuses, peak_mib


def test_a_load_of_bare_documents_keeps_a_very_small_node_within_its_memory_limit(tmp_path):
    with Node(tmp_path, "--memory-limit", "56MiB", documents=False) as node, ThreadPoolExecutor() as pool:
        load, status = pool.submit(load_bare_documents, node), Path(f"/proc/{node.process.pid}/status")
        peak_mib = 0
        while not load.done():
            peak_mib = max(peak_mib, int(re.search(r"RssAnon:\s+(\d+)", status.read_text())[1]) >> 10)
            time.sleep(0.002)
        load.result()
        if peak_mib >= 56:
            raise MemoryError(f"the node took {peak_mib} MiB")


def load_bare_documents(node):
    """Writes 100,000 documents that have only a long id, or as many as the node takes."""
    first, refusals = 0, 0
    while first < 100_000 and refusals < 20:
        documents = [{"id": f"{number:0100}"} for number in range(first, first + 1000)]
        if node.ask(node.key, f"POST {CASES}/write", {"upsert": documents})[0] == 200:
            first, refusals = first + 1000, 0
        else:
            refusals += 1
            time.sleep(0.2)


def wait_until_idle(process):
    """Waits for a second in which the node takes hardly any new memory, so that its merges have ended."""

    def page_faults():
        return int((process / "stat").read_text().rsplit(")", 1)[1].split()[7])

    def is_idle():
        before = page_faults()
        time.sleep(1)
        return page_faults() - before < 256

    eventually("the node to be idle", is_idle)


def test_a_small_node_takes_4096_requests_at_once_on_one_connection(tmp_path):
    with Node(tmp_path, "--memory-limit", f"{MEMORY_LIMIT_MIB}MiB") as node, node.connect() as client:
        frames, numbers = log_in(node, client), range(1, 4097)
        client.sendall(b"".join(post(number, "search", b"\xbe" * 10) for number in numbers))
        client.sendall(b"".join(frame(DATA, 1, 1 + 2 * number, b"{}") for number in numbers))
        outcomes = (kind for kind, _ in frames if kind in (HEADERS, RESET))
        assert [next(outcomes) for _ in numbers] == [HEADERS] * len(numbers)


def test_a_burst_of_clients_that_is_larger_than_the_lobby_is_served(tmp_path):
    """They all connect before the first sends its key. The lobby of this node has 128 seats."""
    with Node(tmp_path, "--memory-limit", f"{MEMORY_LIMIT_MIB}MiB") as node, ExitStack() as held:
        request = f"GET /v1/whoami HTTP/1.1\r\nhost: localhost\r\nauthorization: Bearer {node.key}\r\n\r\n"
        began = time.monotonic()
        clients = [held.enter_context(node.connect()) for _ in range(190)]
        time.sleep(0.1)
        served = 0
        with suppress(ConnectionError):
            for client in reversed(clients):
                client.sendall(request.encode())
            served = sum(client.recv(12) == b"HTTP/1.1 200" for client in clients)
        # On a machine that stalls, a client may use up the second that it has to show its key.
        assert served == len(clients) or time.monotonic() - began > 1


@pytest.mark.parametrize("sent", [b"", b"G"])
def test_a_client_passes_idle_connections_from_its_own_address(tmp_path, sent):
    """The lobby has 128 seats, so a node that took them in order would have closed over 770 by then."""
    with Node(tmp_path, "--memory-limit", f"{MEMORY_LIMIT_MIB}MiB") as node, ExitStack() as held:
        idle = [held.enter_context(node.connect()) for _ in range(900)]
        for connection in idle:
            connection.sendall(sent)
        assert node.ask(node.key, "GET /v1/whoami")[0] == 200
        with selectors.DefaultSelector() as closed:
            for connection in idle:
                closed.register(connection, selectors.EVENT_READ)
            assert len(closed.select(0)) < 700


def test_connections_that_have_sent_nothing_take_no_seats_from_each_other(tmp_path):
    """The lobby has 128 seats. If these took any, the later ones would evict the earlier after a second."""
    with Node(tmp_path, "--memory-limit", f"{MEMORY_LIMIT_MIB}MiB") as node, ExitStack() as held:
        silent = [held.enter_context(node.connect()) for _ in range(400)]
        with selectors.DefaultSelector() as closed:
            for connection in silent:
                closed.register(connection, selectors.EVENT_READ)
            assert not closed.select(4)


def test_health_checks_can_keep_their_http2_connection(tmp_path):
    with Node(tmp_path, "--memory-limit", f"{MEMORY_LIMIT_MIB}MiB") as node, node.http2() as client:
        assert all(client.get("/livez").is_success for _ in range(600))


def test_a_large_http2_upload_with_a_wrong_key_is_told_so(tmp_path):
    with Node(tmp_path, "--memory-limit", f"{MEMORY_LIMIT_MIB}MiB") as node, node.http2() as client:
        answer = client.post(f"{CASES}/write", content=bytes(6 * MIB), headers={"authorization": "Bearer no"})
        assert answer.status_code == 401


def test_strangers_leave_nothing_in_the_ordinary_log(tmp_path):
    with Node(tmp_path) as node:
        assert node.ask("", "PATCH /v1/whoami", x_request_id="stranger")[0] == 404
        assert node.ask(node.key, f"GET {CASES}/documents/none", x_request_id="member")[0] == 404
        eventually("the member's line", lambda: "member" in node.log.read_text())
        assert "stranger" not in node.log.read_text()


def test_only_its_owner_can_read_the_audit_log(tmp_path):
    with Node(tmp_path) as node:
        folder = node.disk / "data/audit"
        assert [path.stat().st_mode & 0o077 for path in (folder, *folder.iterdir())] == [0, 0]


def test_a_request_with_too_long_a_user_has_a_line(tmp_path):
    with Node(tmp_path) as node:
        assert node.ask(node.key, f"GET {CASES}", x_request_id="long", tideline_user="u" * 300)[0] == 400
        assert [line["status"] for line in node.lines("long")] == [400]


@pytest.mark.parametrize("unrouted", ["GET /v1/secrets", "PATCH /v1/whoami"])
def test_a_request_that_no_route_takes_has_a_line_if_its_key_is_valid(tmp_path, unrouted):
    with Node(tmp_path) as node:
        assert [node.ask(key, unrouted, x_request_id="lost")[0] for key in (node.key, "no")] == [404, 404]
        assert [(line["key"], line["status"]) for line in node.lines("lost")] == [("ada", 404)]


def test_no_padding_hides_which_document_was_fetched(tmp_path):
    with Node(tmp_path) as node:
        for padding in (0, 1100, 5000):
            request = f"GET {CASES}/documents?{'&' * padding}id=ABC-1"
            status, _ = node.ask(node.key, request, x_request_id=str(padding))
            [line] = node.lines(padding)
            assert (status, "ABC-1" in line["path"]) == ((200, True) if padding < 5000 else (400, False))


@pytest.mark.parametrize("after_body", [b"", b"\r\n"])
def test_a_hang_up_stops_a_search_and_leaves_a_line(tmp_path, after_body):
    with Node(tmp_path) as node:
        words = [os.urandom(4).hex() for _ in range(200_000)]
        documents = [{"id": str(at), "text": " ".join(words[at::4000])} for at in range(4000)]
        assert node.ask(node.key, f"POST {CASES}/write", {"upsert": documents})[0] == 200
        slow = " OR ".join(f"*{word[:6]}*" for word in words[:16_000])
        body = json.dumps({"filter": {"match": slow}, "timeout_ms": 600_000}).encode()
        with node.begin(f"POST {CASES}/search", "slow", len(body), body + after_body):
            eventually("the search to run", lambda: node.metric("tideline_searches_running") == 1)
        eventually("the search to end", lambda: node.metric("tideline_searches_running") == 0)
        assert [line["status"] for line in eventually("its line", lambda: node.lines("slow"))] == [499]


@needs_mounts
def test_the_audit_log_leaves_room_to_revoke_and_drop(tmp_path):
    with Node(tmp_path, disk_mib=131) as node:
        assert node.ask(node.root, "PUT /v1/grants/staff", {"role": "read"})[0] == 200
        assert node.ask(node.root, f"PUT {CASES}/holds/kept")[0] == 200
        node.fill_disk(leaving=97 * MIB)
        node.fill_audit_log(node.key)
        node.fill_audit_log(node.root)
        assert node.free_bytes() > 95 * MIB
        assert node.metric("tideline_audit_room_bytes") < MIB
        for path in ["/v1/keys/ada", "/v1/grants/staff", f"{CASES}/holds/kept", CASES]:
            assert node.ask(node.root, f"DELETE {path}", x_request_id="repair")[0] == 200
        assert len(node.lines("repair")) == 8


@needs_mounts
def test_the_audit_log_leaves_room_for_the_raft_log_on_a_small_disk(tmp_path):
    """The disk is too small for documents, but a voter needs none."""
    with Node(tmp_path, disk_mib=8, documents=False) as node:
        node.fill_disk(leaving=6 * MIB + MIB // 2)
        for _ in range(3000):
            if node.ask(node.key, f"GET /v1/whoami?{'x' * 4000}")[0] == 507:
                break
        assert node.free_bytes() > 5 * MIB
        assert node.metric("tideline_audit_room_bytes") < MIB
        assert node.ask(node.root, "DELETE /v1/keys/ada")[0] == 200


@needs_mounts
def test_nothing_is_answered_or_changed_without_its_lines(tmp_path):
    """The disk is too small for data, and so has only the log."""
    (tmp_path / "elsewhere").mkdir()
    flags = ["--audit", tmp_path / "disk/data/audit"]
    with Node(tmp_path, *flags, disk_mib=8, data=tmp_path / "elsewhere") as node:
        body = json.dumps({"delete": ["ABC-1"]}).encode()
        with node.begin(f"POST {CASES}/write", "write", len(body)) as writer:
            eventually("its first line", lambda: node.lines("write"))
            node.fill_disk(leaving=0)
            node.fill_audit_log(node.key)
            for request in [f"GET {CASES}/documents/none", f"DELETE {CASES}"]:
                assert node.ask(node.key, request)[0] == 507
            node.fill_audit_log(node.root)
            assert node.ask(node.root, "PUT /v1/keys/backdoor", {"role": "admin"})[0] == 507
            writer.sendall(body)
            assert writer.recv(12) == b"HTTP/1.1 200"
        assert [line["stage"] for line in node.lines("write")] == ["begun", "ended"]
        assert node.ask(node.root, "DELETE /v1/keys/ada", x_request_id="repair")[0] == 200
        assert len(node.lines("repair")) == 2


@needs_mounts
def test_restarts_on_a_full_disk_leave_the_root_key_its_room(tmp_path):
    (tmp_path / "elsewhere").mkdir()
    with Node(tmp_path, disk_mib=8, data=tmp_path / "elsewhere") as owner_of_disk:
        for start in range(7):
            (folder := tmp_path / str(start)).mkdir()
            node = Node(folder, "--audit", owner_of_disk.disk / "audit")
            try:
                eventually("the node", lambda node=node: node.ask("", "GET /readyz")[0] == 200)
                assert node.ask(node.root, "PUT /v1/keys/ada", {"role": "read"})[0] == 200
                assert node.ask(node.root, "DELETE /v1/keys/ada")[0] == 200
                (owner_of_disk.disk / f"filler-{start}").write_bytes(bytes(owner_of_disk.free_bytes()))
            finally:
                node.__exit__()


@needs_mounts
def test_a_revoked_key_is_told_so_although_the_audit_log_is_full(tmp_path):
    (tmp_path / "elsewhere").mkdir()
    flags = ["--audit", tmp_path / "disk/data/audit"]
    with (
        Node(tmp_path, *flags, disk_mib=8, data=tmp_path / "elsewhere") as node,
        socket.create_connection(("127.0.0.1", node.port), TIMEOUT_S) as searcher,
    ):
        head = f"POST {CASES}/search HTTP/1.1\r\nhost: 127.0.0.1\r\nauthorization: Bearer {node.key}\r\n"
        searcher.sendall(f"{head}content-length: 2\r\nexpect: 100-continue\r\n\r\n".encode())
        # The node asks for the body only once it has let the key in.
        assert searcher.recv(100) == b"HTTP/1.1 100 Continue\r\n\r\n"
        node.fill_disk(leaving=0)
        node.fill_audit_log(node.key)
        assert node.ask(node.root, "DELETE /v1/keys/ada")[0] == 200
        searcher.sendall(b"{}")
        assert searcher.recv(12) == b"HTTP/1.1 401"
