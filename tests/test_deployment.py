"""Clients work behind an ordinary proxy, and a node under what `deploy/` gives it."""

import asyncio
import json
import os
import re
import socket
import subprocess
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

import httpx
import pytest

import tideline
from support import PROGRAM, ROOT, TIMEOUT_S, Cluster, Proxy, eventually, reserved_port

NGINX = """
daemon off; master_process off; pid nginx.pid;
events {{}}
http {{
    access_log off;
    client_body_temp_path body; proxy_temp_path proxy;
    fastcgi_temp_path f; uwsgi_temp_path u; scgi_temp_path s;
    server {{ listen 127.0.0.1:{port} {protocol}; {settings} location / {{ proxy_pass {node}; }} }}
}}
"""
#: Together they are above nginx's default limit of 1 MB for a body.
RECORDS = [{"id": f"A{number}", "text": "hold the price " * 120} for number in range(1000)]
UNIT = (ROOT / "deploy/tideline.service").read_text()


@contextmanager
def listening(command: Callable[[int], Sequence[str]]) -> Iterator[str]:
    """Runs the server that `command(port)` starts, and gives its URL."""
    with reserved_port() as port, socket.socket() as probe, subprocess.Popen(command(port)) as child:
        try:
            eventually("the server", lambda: probe.connect_ex(("127.0.0.1", port)) == 0)
            yield f"http://127.0.0.1:{port}"
        finally:
            child.kill()


@contextmanager
def lone_node(*flags: str, wrapper: Sequence[str] = ()) -> Iterator[str]:
    with listening(lambda port: [*wrapper, PROGRAM, "serve", f"--listen=127.0.0.1:{port}", *flags]) as url:
        eventually("readiness", lambda: httpx.get(f"{url}/readyz", timeout=TIMEOUT_S).is_success)
        yield url


@contextmanager
def behind_nginx(protocol: str = "", settings: str = "") -> Iterator[str]:
    def nginx(port: int) -> list[str]:
        Path("conf").write_text(NGINX.format(port=port, protocol=protocol, settings=settings, node=node))
        return ["nginx", "-p", os.getcwd(), "-c", "conf", "-e", "stderr"]

    with lone_node() as node, listening(nginx) as url:
        yield url


def metric(url: str, name: str) -> float:
    lines = httpx.get(f"{url}/metrics", timeout=TIMEOUT_S).text.splitlines()
    return next(float(line.split()[1]) for line in lines if line.startswith(f"{name} "))


def test_an_import_names_a_proxys_limit_on_bodies() -> None:
    Path("a.jsonl").write_text("".join(f"{json.dumps(record)}\n" for record in RECORDS))
    with behind_nginx() as url:
        tideline.Client(url).create_collection("c")
        command = [PROGRAM, "import", "c", "a.jsonl", "--url", url]
        done = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert done.returncode == 1
    assert "status 413" in done.stderr


def test_a_proxys_refusal_of_a_large_body_leaves_python_in_no_doubt() -> None:
    with behind_nginx() as url:
        tideline.Client(url).create_collection("c")
        with pytest.raises(tideline.TooLarge, match="status 413"):
            tideline.Client(url).collection("c").upload(RECORDS)


def test_python_reads_the_last_answer_of_a_connection_that_a_proxy_ends() -> None:
    with behind_nginx("http2", "keepalive_requests 1;") as url:
        try:
            tideline.Client(url, http2=True, retry_for_s=1).create_collection("c")
        except tideline.Error as error:
            raise AssertionError("the answer was lost") from error


def test_python_gets_searches_and_writes_through_a_proxy_that_ends_every_connection() -> None:
    with behind_nginx("http2", "keepalive_requests 1;") as url:
        cases = tideline.Client(url, http2=True, retry_for_s=10).create_collection("c")
        cases.write([{"id": "a"}])
        assert [hit.id for hit in cases.search().hits] == ["a"]


def test_an_asynchronous_client_has_over_100_calls_under_way(
    cluster: Cluster, empty: tideline.Collection, monkeypatch: pytest.MonkeyPatch
) -> None:
    together = threading.Barrier(101)

    def meet(path: str, request: object, answer: object) -> object:
        with suppress(threading.BrokenBarrierError):
            together.wait(TIMEOUT_S)
        return answer

    async def search(url: str) -> None:
        async with tideline.AsyncClient(url) as client:
            await asyncio.gather(*(client.collection(empty.name).search() for _ in range(together.parties)))

    monkeypatch.setattr(Proxy, "request_queue_size", together.parties)
    with Proxy(cluster, meet) as proxy:
        asyncio.run(search(proxy.url))
    assert not together.broken


@pytest.fixture
def in_a_group() -> list[str]:
    """What runs a program with the files of the folder `group` in place of its control group's."""
    unshare = ["unshare", "--map-root-user", "--mount", "sh", "-c"]
    Path("group/a").mkdir(parents=True)
    Path("cgroup").write_text("0::/a\n")
    mounts = "mount --bind group /sys/fs/cgroup && mount --bind cgroup /proc/$$/cgroup"
    if subprocess.run([*unshare, mounts]).returncode:
        pytest.skip("this machine allows no private mounts")
    return [*unshare, f'{mounts} && exec "$@"', "-"]


def test_a_node_keeps_below_memory_high(in_a_group: list[str]) -> None:
    Path("group/a/memory.high").write_text(f"{512 << 20}\n")
    with lone_node(wrapper=in_a_group) as url:
        assert metric(url, "tideline_memory_limit_bytes") <= 512 << 20


def test_a_node_follows_a_lowered_memory_limit(in_a_group: list[str]) -> None:
    Path("group/a/memory.max").write_text(f"{2048 << 20}\n")
    with lone_node(wrapper=in_a_group) as url:
        Path("group/a/memory.max").write_text(f"{600 << 20}\n")
        eventually("the lower limit", lambda: metric(url, "tideline_memory_limit_bytes") <= 600 << 20)


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="it needs two cores")
def test_the_metric_of_cores_follows_the_threads() -> None:
    with lone_node("--threads=1") as url:
        assert metric(url, "tideline_cores") == 1


def test_the_dashboard_plots_loads() -> None:
    panels = json.loads((ROOT / "deploy/monitoring/dashboard.json").read_text())["panels"]
    queries = [it["expr"] for panel in panels for it in panel.get("targets", [])]
    assert any("request_duration" in query and "load" in query for query in queries)


def test_the_unit_restarts_a_node_that_a_hang_up_has_ended() -> None:
    assert re.search(r"^Restart=always", UNIT, re.MULTILINE)


def test_the_unit_says_how_to_let_a_node_write_to_an_archive() -> None:
    assert "ProtectSystem=strict" not in UNIT or "ReadWritePaths" in UNIT


def test_the_image_leaves_the_port_to_a_nodes_configuration() -> None:
    assert not re.search(r"^ENV .*TIDELINE_LISTEN=", (ROOT / "deploy/Dockerfile").read_text(), re.MULTILINE)
