"""What checking a token adds to the CPU of a small search, with many people signed in.

    PYTHONPATH=tests:python benchmarks/tokens.py target/release/tideline

One node is searched in turn by people with tokens, by as many API keys with the same grant, and by people whose tokens
it has never seen. Each person is in several groups, and each group is for one matter. All must get the same hits.
"""

import argparse
import http.client
import json
import random
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from providers import StandIn  # type: ignore[import-not-found]

MATTERS = 100
CONNECTIONS = 8
#: The three ways take turns this often, so that all meet the same load from other programs.
PEOPLE_PER_STEP = 400
SEARCH = "POST /v1/collections/mail/search"


def call(connection: http.client.HTTPConnection, secret: str, request: str, body: object) -> Any:
    method, path = request.split()
    connection.request(method, path, json.dumps(body).encode(), {"Authorization": f"Bearer {secret}"})
    response = connection.getresponse()
    answer = json.load(response)
    if response.status == 503:
        time.sleep(0.1)
        return call(connection, secret, request, body)
    assert response.status == 200, answer
    return answer


def set_up(host: str, root: str, people: int) -> list[str]:
    """Loads the documents, makes the grants, and returns a key for each person."""
    node = http.client.HTTPConnection(host)
    call(node, root, "PUT /v1/collections/mail", {"attributes": {"matter": "integer"}, "cluster_by": "matter"})
    texts = (" ".join(f"w{int(1000 ** random.random())}" for _ in range(50)) for _ in range(20_000))
    mail = [{"id": str(n), "text": text, "attributes": {"matter": n % MATTERS}} for n, text in enumerate(texts)]
    call(node, root, "POST /v1/collections/mail/write", {"upsert": mail})
    grants = [{"role": "read", "scopes": [matter]} for matter in range(MATTERS)]
    for matter, grant in enumerate(grants):
        call(node, root, f"PUT /v1/grants/matter-{matter}", grant)

    def make_key(number: int) -> Any:
        return call(http.client.HTTPConnection(host), root, f"PUT /v1/keys/k{number}", grants[number % MATTERS])

    with ThreadPoolExecutor(8 * CONNECTIONS) as pool:
        return [key["secret"] for key in pool.map(make_key, range(people))]


def measure(host: str, pid: int, secrets: list[str], people: range) -> tuple[float, list[Any]]:
    """The node's CPU time in microseconds for one search by each of these people, and the hits."""

    def cpu_ns() -> int:
        return sum(int(file.read_text().split()[0]) for file in Path(f"/proc/{pid}/task").glob("*/schedstat"))

    def search(first: int) -> list[Any]:
        node, numbers = http.client.HTTPConnection(host), people[first::CONNECTIONS]
        bodies = ({"text": f"w{n % 97} w{n % 89}", "scope": n % MATTERS} for n in numbers)
        return [call(node, secrets[n], SEARCH, body)["hits"] for n, body in zip(numbers, bodies, strict=True)]

    before = cpu_ns()
    with ThreadPoolExecutor(CONNECTIONS) as pool:
        hits = list(pool.map(search, range(CONNECTIONS)))
    return (cpu_ns() - before) / 1e3, hits


def compare(options: argparse.Namespace, provider: StandIn, host: str, pid: int, keys: list[str]) -> None:
    everyone = range(options.people)
    measure(host, pid, keys, everyone[: 2 * PEOPLE_PER_STEP])
    for turn in range(options.turns):
        groups = ([f"matter-{(n + it) % MATTERS}" for it in range(options.groups)] for n in everyone)
        tokens = [provider.token(*own, sub=f"u-{n}", jti=turn) for n, own in enumerate(groups)]
        costs = {"new tokens": 0.0, "keys": 0.0, "known tokens": 0.0}
        for first in everyone[::PEOPLE_PER_STEP]:
            people = everyone[first : first + PEOPLE_PER_STEP]
            runs = {name: measure(host, pid, keys if name == "keys" else tokens, people) for name in costs}
            for name, (cost, hits) in runs.items():
                assert hits == runs["keys"][1]
                costs[name] += cost / options.people
        print(*(f"{name}: {it:.0f} us ({it / costs['keys'] - 1:+.1%})" for name, it in costs.items()), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("--people", type=int, default=6000)
    parser.add_argument("--groups", type=int, default=10, help="for each person")
    parser.add_argument("--turns", type=int, default=5)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, StandIn() as provider:
        root = Path(folder, "root.key")
        root_hash = subprocess.check_output([options.program, "key", "root", root], text=True).strip()
        serve = [options.program, "serve", "--data", f"{folder}/data", "--listen", "127.0.0.1:0"]
        serve += ["--root-key-hash", root_hash, "--oidc-issuer", provider.url, "--oidc-audiences", "tideline"]
        with subprocess.Popen(serve, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as node:
            try:
                assert node.stdout
                host = node.stdout.readline().split("http://")[1].split()[0].rstrip(",")
                compare(options, provider, host, node.pid, set_up(host, root.read_text().strip(), options.people))
            finally:
                node.terminate()


if __name__ == "__main__":
    main()
