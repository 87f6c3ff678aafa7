"""Schemathesis makes requests from the program's own description, and checks the answers against it."""

import subprocess

from support import ROOT, SCHEMA, corpus


def test_no_two_operations_share_an_id(cluster):
    paths = cluster.http.get(cluster.urls[0] + "/openapi.json").json()["paths"]
    ids = [operation["operationId"] for path in paths.values() for operation in path.values()]
    assert sorted(ids) == sorted(set(ids))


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
