"""`tideline search` and `export`."""

import csv
import json
import re
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest

import tideline
from support import Proxy, corpus

SUM = {"sum": {"text": 1, "vector": 2}}
NARROW = {"rrf": {"window": 90}}


def lines(name):
    return [json.loads(line) for line in Path(name).read_text().splitlines()]


def rows(name):
    if name.endswith(".csv"):
        with open(name, encoding="utf-8-sig", newline="") as file:
            return list(csv.DictReader(file))
    return lines(name) if name.endswith(".jsonl") else pq.read_table(name).to_pylist()


@pytest.mark.parametrize("name", ["out.csv", "out.jsonl", "out.parquet"])
@pytest.mark.parametrize(
    "flags, query",
    [
        ([], {}),
        (["price"], {"text": "price"}),
        (["--like=D00007"], {"vector": True}),
        (
            ["price", "--like=D00007", '--fusion={"rrf": {}}'],
            {"text": "price", "vector": True, "fusion": {"rrf": {}}},
        ),
        (
            ["bid", "--like=D00007", "--fusion", json.dumps(SUM)],
            {"text": "bid", "vector": True, "fusion": SUM},
        ),
        (
            ["gas", "--like=D00007", "--fusion", json.dumps(NARROW)],
            {"text": "gas", "vector": True, "fusion": NARROW},
        ),
        (["absent"], {"text": "absent"}),
    ],
)
def test_an_export_is_the_whole_ranking(cluster, cases, name, flags, query):
    query = query | {"vector": cases.document("D00007").vector if "vector" in query else None}
    expected = [(hit.id, hit.score) for hit in cases.ranking(**query)]
    flags = [*flags, "--include-privileged", "--page-size=1100", "--json"]
    summary = json.loads(cluster.run("export", "cases", *flags, "-o", name))
    assert [(row["id"], float(row["score"])) for row in rows(name)] == expected
    assert summary["hits"] == len(expected)
    assert summary["count"] == (3000 if "rrf" in query.get("fusion", {}) else len(expected))
    pages = [cluster.client().rerun(receipt) for receipt in lines(summary["receipts"])]
    assert [(hit.id, hit.score) for page in pages for hit in page] == expected
    assert [Path(file).stat().st_mode & 0o077 for file in (name, summary["receipts"])] == [0, 0]


def test_parquet_keeps_types_and_gaps_and_can_be_imported(cluster, cases, empty):
    cluster.run(
        "export",
        "cases",
        "-o",
        "out.parquet",
        "--limit=25",
        "--all-attributes",
        "--include-privileged",
        "--page-size=10",
    )
    records = enumerate(corpus(3000)[0][:25], 1)
    assert rows("out.parquet") == [{"rank": rank, "score": 0, "date": None} | it for rank, it in records]
    cluster.run("import", empty.name, "out.parquet", "--ignore=rank,score")
    everything = {"k": 25, "include": ["text", "attributes"]}
    assert empty.search(**everything).hits == cases.search(**everything).hits


def test_an_export_keeps_its_snapshot_through_writes_lost_answers_and_large_pages(cluster, empty):
    records, _ = corpus(100)
    empty.upload(records)
    faults = iter([None, "shard_unavailable"])

    def meddle(path, request, answer):
        if (request.get("k") or 0) > 30:
            return "too_large"
        if request.get("after"):
            empty.write(delete=[record["id"] for record in records])
            return next(faults, answer)
        return answer

    with Proxy(cluster, meddle) as proxy:
        urls = f"http://127.0.0.1:1,{proxy.url}"
        cluster.run("export", empty.name, "--include-privileged", "-o", "out.jsonl", "--url", urls)
    assert [row["id"] for row in rows("out.jsonl")] == [record["id"] for record in records]


@pytest.mark.parametrize(
    "fault", [lambda _: "corrupt_data", lambda answer: answer | {"hits": answer["hits"][1:]}]
)
def test_an_export_that_fails_or_comes_short_leaves_no_file(cluster, cases, fault):
    with Proxy(
        cluster, lambda _, request, answer: fault(answer) if request.get("after") else answer
    ) as proxy:
        cluster.refuse(
            "export", "cases", "-o", "out.csv", "--page-size=1000", "--include-privileged", "--url", proxy.url
        )
    assert not list(Path().iterdir())


def test_no_cell_of_a_csv_is_a_formula(cluster):
    hostile = ["=1+1", "+1", "-1", "@SUM(A1)", "\t=1", "\r=1", " \n=1", "＝1", "'quoted"]
    hostile += ["\u200b=1", "\u00ad \u202a\u2060@A1"]
    attributes = {"=cmd": "keyword", "id": "integer"}
    cluster.client().create_collection("hostile", attributes=attributes).write(
        [{"id": it, "text": it, "attributes": {"=cmd": it, "id": -5}} for it in hostile + ['a",=1\n=2']]
    )
    cluster.run("export", "hostile", "--all-attributes", "-o", "out.csv")
    for row, text in zip(rows("out.csv"), sorted(hostile + ['a",=1\n=2']), strict=True):
        safe = re.sub("([\t\r\n])=", r"\1'=", "'" + text if text in hostile else text)
        assert [row["id"], row["text"], row["'=cmd"], row["attributes.id"]] == [safe, safe, safe, "-5"]


def test_search_shows_a_table_that_a_document_cannot_take_over(cluster, empty):
    empty.write([{"id": "a\x1b[2J", "text": "é" * 40 + " hold the\nprice \x1b]0;x\x07 " + "now " * 40}])
    heading, row = cluster.run("search", empty.name, "price").splitlines()
    assert heading.split() == ["RANK", "ID", "SCORE", "TEXT"]
    assert "...hold the price" in row and row.endswith("...") and row.isprintable()


def test_search_flags_make_the_request_that_they_say(cluster, cases):
    Path("vector.json").write_text(json.dumps([1.0] * 8))
    flags = f"--vector vector.json --where custodian!=c1 --where date>={2**53 + 9} --where privileged=true"
    flags = [*flags.split(), "--match", '"bid rigging"', "-k3", "--json", "--receipt=receipt.json"]
    answer = json.loads(cluster.run("search", "cases", *flags))
    conditions = [{"not": {"eq": {"custodian": "c1"}}}, {"range": {"date": {"gte": 2**53 + 9}}}]
    conditions += [{"eq": {"privileged": True}}, {"match": '"bid rigging"'}]
    expected = cases.search(vector=np.ones(8), filter={"and": conditions}, k=3, count=True)
    assert [hit["id"] for hit in answer["hits"]] == [hit.id for hit in expected]
    assert answer["count"] == expected.count > 3
    assert json.loads(Path("receipt.json").read_text()) == answer["receipt"]
    assert "did you mean `custodian`" in cluster.refuse("search", "cases", "--where", "custodien=c1")


@pytest.mark.parametrize("text", ['"price fixing"', "audit AND NOT price", "rig*"])
def test_text_with_quotes_operators_or_wildcards_is_run_as_an_expression(cluster, cases, text):
    answer = json.loads(cluster.run("search", "cases", text, "--json"))
    assert answer["count"] == cases.search(filter={"match": text}, count=True).count
    assert "read as a Boolean search" in cluster.refuse("search", "cases", f"{text} -draft")


def test_collections_are_made_listed_and_dropped_only_on_purpose(cluster):
    cluster.run(*"collection create mail --dimensions 4 --metric dot --attribute a:keyword,b:integer".split())
    shown = json.loads(cluster.run("collection", "show", "mail", "--json"))
    assert (shown["metric"], shown["attributes"]) == ("dot", {"a": "keyword", "b": "integer"})
    assert "--yes" in cluster.refuse("collection", "drop", "mail")
    assert "a:keyword,b:integer" in cluster.run("collection", "list")
    cluster.run("collection", "drop", "mail", "--yes")
    cluster.refuse("collection", "show", "mail")


@pytest.mark.parametrize("shell", ["bash", "zsh", "fish"])
def test_completions_know_the_commands(cluster, shell):
    assert "vector-field" in cluster.run("completions", shell)


def test_a_key_with_a_forced_filter_exports_its_part_and_can_rerun_it(cluster, cases):
    access_filter = json.dumps({"eq": {"custodian": "c1"}})
    key = cluster.run("key", "create", "outside-counsel", "--role=read", "--filter", access_filter).strip()
    cluster.run("export", "cases", "-o", "out.jsonl", "--page-size=400", "--include-privileged", "--key", key)
    assert [row["attributes"]["custodian"] for row in rows("out.jsonl")] == ["c1"] * 1000
    cluster.run("rerun", "out.jsonl.receipts.jsonl", "--key", key)
    with pytest.raises(tideline.Forbidden):
        cluster.client(key=key).collection("cases").write([{"id": "a"}])


def test_a_scope_scores_as_a_collection_of_its_own_would(cluster):
    records, _ = corpus(300)
    client, attributes = (
        cluster.client(),
        {"custodian": "keyword", "date": "integer", "privileged": "boolean"},
    )
    shared = client.create_collection("shared", attributes=attributes, cluster_by="custodian")
    alone = client.create_collection("alone", attributes=attributes)
    shared.upload(records)
    alone.upload(record for record in records if record["custodian"] == "c1")
    expected = alone.search(text="price audit").hits
    assert shared.search(text="price audit", scope="c1").hits == expected
    key = cluster.run("key", "create", "of-c1", "--role=read", "--scopes=c1").strip()
    answer = json.loads(cluster.run("search", "shared", "price audit", "--scope=c1", "--json", "--key", key))
    assert [hit["score_bits"] for hit in answer["hits"]] == [hit.score_bits for hit in expected]
    assert "scope" in cluster.refuse("search", "shared", "price audit", "--key", key)


def test_a_receipt_names_its_syntax_wherever_a_match_stands(cases):
    inner = {"not": {"related": {"by": "custodian", "to": {"or": [{"match": "pri%ce"}]}}}}
    assert cases.search(filter={"and": [inner]}).receipt["syntax"] == 2
    assert "syntax" not in cases.search(text="price", filter={"exists": "date"}).receipt


def test_reordering_the_hits_of_a_page_changes_no_other_page(empty):
    ids = [f"{number:02}" for number in range(30)]
    empty.write({"id": id, "text": "x"} for id in ids)
    ranking, seen = empty.ranking(text="x", page_size=10), []
    for page in ranking.pages():
        page.hits.reverse()
        seen += [hit.id for hit in page]
    assert sorted(seen) == [hit.id for hit in ranking] == ids
