"""Real clusters of processes, a proxy that misbehaves on request, and a small corpus."""

import json
import os
import re
import select
import shutil
import signal
import socket
import ssl
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import httpx
import numpy as np

import tideline
from tideline._http1 import Http1Transport

ROOT = Path(__file__).resolve().parent.parent
PROGRAM = os.environ.get("TIDELINE_PROGRAM", str(ROOT / "target/debug/tideline"))
#: Far beyond what anything takes, so that only a hang reaches it.
TIMEOUT_S = 120
#: What the program's own pages count for. No limit covers them, and they grow with the code.
PROGRAM_MIB = 40

WORDS = "price fixing bid rigging draft memo gas pipeline audit lunch".split()
SCHEMA = {"dimensions": 8, "attributes": {"custodian": "keyword", "date": "integer", "privileged": "boolean"}}


def corpus(size):
    """Flat records, and a matrix of their vectors. Scores tie often, also across pages."""
    dice = np.random.default_rng(size)
    records = [
        {
            "id": f"D{number:05}",
            "text": " ".join(dice.choice(WORDS, 4)),
            "custodian": f"c{number % 3}",
            "date": 2**53 + number,
            "privileged": number % 5 == 0,
        }
        for number in range(size)
    ]
    del records[0]["date"]
    return records, dice.normal(size=(size, 8)).astype(np.float32)


def forget_places():
    """Lets the command line use a cluster that has been put back from a copy."""
    shutil.rmtree(Path(os.environ["XDG_STATE_HOME"], "tideline/places"), ignore_errors=True)


def eventually(what, probe):
    deadline = time.monotonic() + TIMEOUT_S
    while not (value := probe()):
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.02)
    return value


@contextmanager
def reserved_port():
    """A port for a server that binds it later. The kernel gives it to nobody who asks for any port."""
    with socket.socket() as holder:
        holder.bind(("127.0.0.1", 0))
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        yield holder.getsockname()[1]


def memory_mib(pid, field):
    """`VmHWM` or `RssFile` of a process, with `PROGRAM_MIB` in place of the program's own pages."""
    process = Path(f"/proc/{pid}")
    program = re.escape(str((process / "exe").readlink()))
    own_kib = re.findall(rf"{program}\n.*?^Rss:\s+(\d+)", (process / "smaps").read_text(), re.S | re.M)
    all_kib = int(re.search(rf"{field}:\s+(\d+)", (process / "status").read_text())[1])
    return ((all_kib - sum(map(int, own_kib))) >> 10) + PROGRAM_MIB


@contextmanager
def requests_that_must_not_fail(cases, answer):
    """Three clients write and search until the block ends, and then none of their writes may be missing."""
    is_over = threading.Event()

    def work(name):
        written = 0
        while not is_over.is_set():
            cases.write([{"id": f"{name}-{written}", "custodian": name}])
            written += 1
            assert cases.search(filter={"eq": {"custodian": name}}, count=True).count == written
            assert cases.search(text="price", snapshot=answer.snapshot).hits == answer.hits
        return written

    before = cases.ranking().count
    with ThreadPoolExecutor() as pool:
        workers = [pool.submit(work, name) for name in "abc"]
        try:
            yield
        finally:
            is_over.set()
    assert cases.ranking().count == before + sum(worker.result() for worker in workers)


@contextmanager
def demo(*flags):
    """`tideline demo`, once it has loaded its case. Gives the console's URL."""
    with subprocess.Popen([PROGRAM, "demo", *flags], stdout=subprocess.PIPE, text=True) as child:
        try:
            yield next(line for line in child.stdout if "TIDELINE_URL=" in line).split("=")[-1].strip()
        finally:
            child.terminate()
            child.communicate(timeout=TIMEOUT_S)


class DatingIfAsked(httpx.Auth):
    """Sends an undated request again with a date if the node asks for one. `auth=None` turns that off."""

    def auth_flow(self, request):
        response = yield request
        if "Tideline-Late" in response.headers and "Tideline-Position" not in request.headers:
            request.headers["Tideline-Position"] = response.headers["Tideline-Position"]
            yield request


class Cluster:
    """`tideline cluster up`, with keys and HTTPS."""

    def __init__(self, folder, nodes=3, program=PROGRAM):
        self.folder = folder
        up = [program, "cluster", "up", "--secure", "--nodes", str(nodes), "--data", folder]
        self._children = [subprocess.Popen(up, stdout=subprocess.DEVNULL)]
        eventually("the cluster", (folder / "cluster.json").exists)
        self.nodes = json.loads((folder / "cluster.json").read_text())["nodes"]
        self.urls = [node["url"] for node in self.nodes]
        self.key, self.ca = (folder / "root.key").read_text().strip(), str(folder / "authority.pem")
        self.env = {"TIDELINE_URL": ",".join(self.urls), "TIDELINE_KEY": self.key, "TIDELINE_CA": self.ca}
        self.trust = ssl.create_default_context(cafile=self.ca)
        headers = {"Authorization": f"Bearer {self.key}"}
        self.http = httpx.Client(
            headers=headers,
            auth=DatingIfAsked(),
            transport=Http1Transport(self.trust),
            trust_env=False,
            timeout=TIMEOUT_S,
        )

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for child in self._children:
            child.terminate()
        for child in self._children:
            child.wait(TIMEOUT_S)

    def client(self, urls=None, **options):
        return tideline.Client(urls or self.urls, **{"key": self.key, "ca": self.ca} | options)

    def new_key(self, name, **grant):
        return self.http.put(f"{self.urls[0]}/v1/keys/{name}", json=grant).json()["secret"]

    def spawn(self, *words, **options):
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        return subprocess.Popen([PROGRAM, *map(str, words)], env=os.environ | self.env, **pipes | options)

    def run(self, *words):
        """What a command that must succeed prints."""
        child = self.spawn(*words)
        output, errors = child.communicate(timeout=TIMEOUT_S)
        assert child.returncode == 0, errors
        return output

    def refuse(self, *words):
        """What a command that must fail says."""
        child = self.spawn(*words)
        output, errors = child.communicate(timeout=TIMEOUT_S)
        assert child.returncode == 1, output + errors
        return errors

    def stop(self, index, how=signal.SIGKILL):
        """Returns once its last thread has ended, and so has let go of its folder."""
        with open(os.pidfd_open(self.nodes[index]["pid"])) as process:
            signal.pidfd_send_signal(process.fileno(), how)
            assert select.select([process], [], [], TIMEOUT_S)[0], "the node did not end"

    def wipe(self, index):
        shutil.rmtree(self.nodes[index]["data"])

    def start(self, index):
        node = self.nodes[index]
        with open(node["log"], "a") as log:
            self._children.append(subprocess.Popen(node["command"], stderr=log))
        node["pid"] = self._children[-1].pid
        eventually("the node to listen", lambda: self.answers(index, "/livez"))
        return self._children[-1]

    def install(self, index, program):
        """Stops the node as systemd would, and starts it with another program."""
        self.stop(index, signal.SIGTERM)
        self.nodes[index]["command"][0] = program
        return self.start(index)

    def answers(self, index, path):
        try:
            return self.http.get(self.urls[index] + path).status_code == 200
        except httpx.TransportError:
            return False

    def wait_until_ready(self, *indices):
        indices = indices or range(len(self.nodes))
        eventually("readiness", lambda: all(self.answers(index, "/readyz") for index in indices))


class Proxy(ThreadingHTTPServer):
    """Passes requests on to a node, and its answers back through `meddle(path, request, answer)`.

    That returns the answer to give, an error code to refuse with, or None to hang up. It isn't shown the
    request for the position, which comes before a change.
    """

    def __init__(self, cluster, meddle):
        super().__init__(("127.0.0.1", 0), Relay)
        self.cluster, self.meddle = cluster, meddle
        self.url = f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, args=(0.02,), daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()


class Relay(BaseHTTPRequestHandler):
    def relay(self):
        cluster, body = self.server.cluster, self.rfile.read(int(self.headers.get("Content-Length", 0)))
        response = cluster.http.request(self.command, cluster.urls[0] + self.path, content=body, auth=None)
        is_json = "json" in response.headers["content-type"]
        status, answer = response.status_code, response.json() if is_json else response.content
        if self.path != "/v1/position":
            answer = self.server.meddle(self.path, json.loads(body or "{}"), answer)
        if isinstance(answer, str):
            status, answer = 500, {"error": {"code": answer, "message": "staged", "retryable": False}}
        if answer is not None:
            self.send_response(status)
            self.end_headers()
            self.wfile.write(answer if isinstance(answer, bytes) else json.dumps(answer).encode())

    do_GET = do_POST = do_PUT = do_DELETE = relay

    def log_message(self, *_):
        pass
