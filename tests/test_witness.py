"""A client that has seen a write is not served by a cluster that has gone back to before it."""

import shutil
import subprocess

import pytest

import tideline
from support import PROGRAM, TIMEOUT_S, Cluster, forget_places, reserved_port
from test_archive_ahead import put_back, restart
from test_console import visit  # noqa: F401
from test_forced_recovery import force_without
from test_runbook import load

HEADER = "Tideline-Position"
LACKS = "a history that the cluster lacks"


def ask(cluster, place, route="search", body=None, node=0):
    url = f"{cluster.urls[node]}/v1/collections/cases/{route}"
    return cluster.http.post(url, json=body or {}, headers={HEADER: place})


def write(cases, prefix, count):
    for number in range(count):
        cases.write([{"id": f"{prefix}{number}"}])


@pytest.fixture
def copied(tmp_path):
    """A node with 2 documents, of which there is a copy, and then 30 more."""
    with Cluster(tmp_path / "cluster", nodes=1) as cluster:
        cases = cluster.client().create_collection("cases")
        write(cases, "kept", 2)
        restart(cluster, lambda: shutil.copytree(cluster.folder / "n1", "earlier"))
        write(cases, "lost", 30)
        yield cluster, cases


@pytest.mark.parametrize("later_writes", [0, 60])
def test_no_client_that_has_seen_a_lost_write_is_served_or_given_its_number(copied, later_writes):
    cluster, cases = copied
    seen = ask(cluster, "0").headers[HEADER]
    cluster.run("history", "cases", "lost29")
    restart(cluster, lambda: put_back(cluster))
    fresh = cluster.client().collection("cases")
    write(fresh, "other", later_writes)

    requests = [("search", {}), ("search", {"snapshot": 10**6}), ("write", {"upsert": [{"id": "new"}]})]
    for route, body in requests:
        answer = ask(cluster, seen, route, body)
        assert (answer.status_code, answer.headers[HEADER]) == (409, seen) and LACKS in answer.text
    for _ in range(2):
        for attempt in (cases.ranking, lambda: cases.history("lost29"), lambda: write(cases, "new", 1)):
            with pytest.raises(tideline.Conflict, match=LACKS):
                attempt()
        assert "cases" in cluster.run("status")
        assert LACKS in cluster.refuse("search", "cases", "price")
    assert fresh.ranking().count == 2 + later_writes
    forget_places()
    cluster.run("search", "cases", "price")


def test_the_console_stays_a_witness_when_an_earlier_answer_comes_last(copied, visit):  # noqa: F811
    cluster, _ = copied
    page = visit(cluster)
    call = "import('/console/api.js').then(api => api.call('/v1/collections'))"
    call += ".then(() => 'served', error => error.message)"
    assert page.evaluate(call) == "served"
    log = ask(cluster, "0").headers[HEADER].split(".")[1]
    overtaken = {"json": {}, "headers": {HEADER: f"1.{log}.{0:016}"}}
    page.route("**/v1/collections", lambda route: route.fulfill(**overtaken), times=1)
    assert [page.evaluate(call), page.evaluate(call)] == ["served", "served"]
    restart(cluster, lambda: put_back(cluster))
    assert all(LACKS in page.evaluate(call) for _ in range(2))


def test_a_bare_number_is_a_witness_until_the_log_has_passed_it(copied):
    cluster, cases = copied
    number = str(cases.write([{"id": "last"}]))
    assert ask(cluster, number).status_code == 200
    restart(cluster, lambda: put_back(cluster))
    answer = ask(cluster, number)
    assert (answer.status_code, answer.headers[HEADER]) == (409, number)


def test_a_place_that_is_made_up_stops_only_its_own_request(cluster):
    url = f"{cluster.urls[0]}/v1/collections"
    number, log, *_ = cluster.http.get(url).headers[HEADER].split(".")
    rest = 2 * f".{0:016}"
    later_lineage = f"{int(log, 16) + 1:016x}"
    for place in (2**64 - 1, f"{number}.{log}{rest}", f"1.{later_lineage}{rest}"):
        assert cluster.http.get(url, headers={HEADER: str(place)}).status_code == 409
    for place in ("-1", "null", f"{number}.{log}", 2**64):
        assert cluster.http.get(url, headers={HEADER: str(place)}).status_code == 400
    assert all(cluster.http.get(f"{url}/v1/collections").status_code == 200 for url in cluster.urls)


def test_a_node_that_lags_serves_a_client_that_is_ahead_of_it(own_cluster):
    own_cluster.client().create_collection("cases")
    place = "0"
    for number in range(60):
        written = ask(own_cluster, place, "write", {"upsert": [{"id": str(number)}]}, number % 3)
        route, body = ("search", {"count": True}) if number % 2 else ("versions", {"ids": ["0"], "since": 0})
        read = ask(own_cluster, written.headers[HEADER], route, body, (number + 1) % 3)
        assert (written.status_code, read.status_code) == (200, 200), read.text
        assert route != "search" or read.json()["count"] == number + 1
        place = read.headers[HEADER]
        assert int(place.split(".")[0]) >= written.json()["snapshot"]


def test_a_force_lets_the_witnesses_of_its_lost_stretch_go_on(own_cluster):
    cases, _ = load(own_cluster)

    def write_and_look():
        write(cases, "lost", 20)
        own_cluster.run("history", "cases", "lost19")
        return ask(own_cluster, "0", node=1).headers[HEADER]

    seen = force_without(own_cluster, write_and_look)
    answer = ask(own_cluster, seen)
    assert answer.status_code == 200 and answer.headers[HEADER].split(".")[1] != seen.split(".")[1]
    write(cases, "new", 1)
    own_cluster.run("history", "cases", "new0")


def test_a_cluster_that_is_made_anew_at_the_same_address_serves_the_old_clients():
    with reserved_port() as port:
        url = f"http://127.0.0.1:{port}"
        client = tideline.Client(url, retry_for_s=0)
        for count in (30, 2):
            serve = [PROGRAM, "serve", f"--data=data{count}", f"--listen=127.0.0.1:{port}"]
            with subprocess.Popen(serve, stdout=subprocess.PIPE, text=True) as node:
                try:
                    next(line for line in node.stdout if url in line)
                    write(client.create_collection("cases"), "doc", count)
                    search = [PROGRAM, "search", "cases", "price", "--url", url]
                    subprocess.run(search, check=True, timeout=TIMEOUT_S)
                finally:
                    node.terminate()
