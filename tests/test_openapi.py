"""Schemathesis makes requests from the program's own description, and checks the answers against it."""

import subprocess
import time
from http.client import HTTPSConnection
from urllib.parse import urlsplit

import pytest

from support import ROOT, SCHEMA, corpus


def test_no_two_operations_share_an_id(cluster):
    paths = cluster.http.get(cluster.urls[0] + "/openapi.json").json()["paths"]
    ids = [operation["operationId"] for path in paths.values() for operation in path.values()]
    assert sorted(ids) == sorted(set(ids))


def test_every_operation_that_takes_a_key_takes_a_user(cluster):
    paths = cluster.http.get(cluster.urls[0] + "/openapi.json").json()["paths"]
    for route, path in paths.items():
        for operation in path.values():
            headers = [it["name"] for it in operation.get("parameters", []) if it["in"] == "header"]
            assert ("Tideline-User" in headers) == (route not in ("/livez", "/readyz", "/v1/sign-in")), route


def test_the_api_does_what_its_description_says(own_cluster):
    own_cluster.client().create_collection("cases", **SCHEMA).upload(*corpus(100))
    # It would learn the names of the nodes and of `cases` from answers, and then take them away.
    spare = ["--exclude-path-regex", "^/v1/cluster/nodes/", "--exclude-name", "DELETE /v1/collections/{name}"]
    login = ["--tls-verify", own_cluster.ca, "--header", f"Authorization: Bearer {own_cluster.key}"]
    effort = ["--phases", "coverage,fuzzing", "--max-examples", "20", "--seed", "1"]
    command = [
        "schemathesis",
        "--config-file",
        ROOT / "tests/schemathesis.toml",
        "run",
        *spare,
        *login,
        *effort,
    ]
    subprocess.run([*command, own_cluster.urls[0] + "/openapi.json"], check=True)
    assert all(own_cluster.answers(index, "/livez") for index in range(3))


@pytest.mark.parametrize("request_line", ["PUT /v1/rerun", "POST /v1/nothing"])
def test_a_wrong_route_is_refused_in_words_even_if_its_body_comes_late(cluster, request_line):
    address = urlsplit(cluster.urls[0])
    connection = HTTPSConnection(address.hostname, address.port, context=cluster.trust)

    def late_body():
        for piece in (b"{", b"}"):
            time.sleep(0.3)
            yield piece

    connection.request(*request_line.split(), late_body(), {"Content-Length": "2"})
    assert connection.getresponse().status == 404
