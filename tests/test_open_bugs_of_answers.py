"""Known issues of mail, of strict requests and of an upgrade. Each test says what should hold."""

import json
from pathlib import Path

import pytest

import tideline
from support import PROGRAM, TIMEOUT_S, Cluster
from test_import_ordinary_files import Importer
from test_upgrade import install

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a known issue: see docs/known-issues.md"
)

ENVELOPE = "From a@x.com Fri Dec  7 10:00:00 2001\n"


def message(id, subject="Deal", headers="", body="Hello"):
    return f"From: a@x.com\nSubject: {subject}\nMessage-ID: <{id}@x>\n{headers}\n{body}\n"


def mailbox(*messages):
    return "".join(f"{ENVELOPE}{it}\n" for it in messages)


def conversation_of_b(cluster, *messages):
    into = Importer(cluster)
    ids = {it["message_id"]: id for id, it in into.read("in.mbox", mailbox(*messages)).items()}
    cluster.run("export", into.name, "--conversation", ids["b@x"], "-o", "out.jsonl")
    found = {json.loads(line)["id"] for line in Path("out.jsonl").read_text().splitlines()}
    return sorted(message_id for message_id, id in ids.items() if id in found)


def test_a_conversation_has_the_parent_of_a_reply_whose_references_are_trimmed(cluster):
    parent = message("a", "Re: Deal", "References: <root@x> <absent@x>\n")
    reply = message("b", "Re: Deal", "References: <absent@x> <a@x>\nIn-Reply-To: <a@x>\n")
    assert conversation_of_b(cluster, parent, reply) == ["a@x", "b@x"]


@pytest.mark.parametrize("field", ["filter", "collections"])
def test_null_makes_no_unconfined_key(cluster, field):
    answer = cluster.http.put(f"{cluster.urls[0]}/v1/keys/null-{field}", json={"role": "read", field: None})
    assert answer.status_code == 400


@pytest.mark.parametrize("connector", ["w5", "n5"])
def test_a_short_connector_without_its_slash_is_no_word_of_a_phrase(cluster, empty, connector):
    child = cluster.spawn("explain", empty.name, f"price {connector} fixing", "--syntax=dtsearch")
    assert "has no counterpart" in child.communicate(timeout=TIMEOUT_S)[1]


def test_a_client_that_knows_an_upgraded_node_places_a_hold_of_any_label(previous, tmp_path):
    with Cluster(tmp_path / "cluster", nodes=2, program=previous) as cluster:
        cluster.client().create_collection("cases")
        install(cluster, 0, PROGRAM)
        failures = []
        # Each client begins at a random node.
        for _ in range(30):
            try:
                cluster.client().collection("cases").place_hold("Case 1")
            except tideline.NotFound as failure:
                failures.append(failure)
        assert not failures
