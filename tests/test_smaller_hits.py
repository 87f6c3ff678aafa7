"""Excerpts, chosen attributes and vectors in base64, and the files and commands that use them."""

import json
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import tideline
from support import SCHEMA, corpus


def test_excerpts_chosen_attributes_and_packed_vectors_rerun_and_verify(cluster, empty):
    text = "From: a@x\nTo: price@x\n\n" + "Café au lait. " * 9000 + "The price is fixed. " + "Tea. " * 9000
    empty.write([{"id": "a", "text": text, "custodian": "lay", "date": 7, "vector": np.arange(8)}])
    request = {"text": "fixed price", "include": ["excerpt", "vector"], "attributes": ["custodian"]}
    [hit] = answer = empty.search(**request)
    assert hit.text is None and hit.highlights is None and hit.attributes == {"custodian": "lay"}
    assert hit.excerpt.parts[1::2] == ["price", "fixed"]
    assert text.encode()[hit.excerpt.start : hit.excerpt.end].decode() == answer.to_pandas()["excerpt"][0]
    assert cluster.client().rerun(answer.receipt).hits == [hit]
    assert empty.search(include=["excerpt"]).hits[0].excerpt.text.startswith("Café au lait")
    with pytest.raises(tideline.InvalidRequest, match="attributes.*custodien"):
        empty.search(attributes=["custodien"])

    url = f"{cluster.urls[0]}/v1/collections/{empty.name}/search"
    assert cluster.http.post(url, json=request).json()["hits"][0]["vector"] == list(answer.to_numpy()[0])
    saved = cluster.http.post(url, json=request | {"vector_encoding": "base64"}).text
    cluster.run("backup", empty.name, "--archive=archive")
    Path("signers.json").write_text(cluster.run("signers"))
    verify = ["verify", "saved.json", "--archive=archive", "--signers=signers.json"]
    Path("saved.json").write_text(saved)
    cluster.run(*verify)
    Path("saved.json").write_text(saved.replace('" is "', '" is not "'))
    assert "the excerpt of a" in "".join(cluster.spawn(*verify).communicate())


def test_the_excerpt_of_a_proximity_shows_where_it_matched_and_an_earlier_one_verifies(cluster, empty):
    text = (
        "The price list is attached. " + "Nothing else of note here. " * 1500 + "We fix the price in March."
    )
    empty.write([{"id": "a", "text": text}])

    def search(expression):
        request = {"filter": {"match": expression}, "include": ["excerpt"]}
        return cluster.http.post(f"{cluster.urls[0]}/v1/collections/{empty.name}/search", json=request).json()

    def verify():
        Path("saved.json").write_text(json.dumps(saved))
        return ["verify", "saved.json", "--archive=archive", "--signers=signers.json"]

    saved = search("fix W/3 price")
    assert saved["hits"][0]["excerpt"]["parts"][1:] == ["fix", " the ", "price", " in March."]
    cluster.run("backup", empty.name, "--archive=archive")
    Path("signers.json").write_text(cluster.run("signers"))
    cluster.run(*verify())
    # Release 0.8.0 chose as if the sides were lone words.
    saved["hits"][0]["excerpt"] = search("fix OR price")["hits"][0]["excerpt"]
    assert saved["hits"][0]["excerpt"]["start"] == 0
    cluster.run(*verify())
    saved["hits"][0]["excerpt"] = search("march")["hits"][0]["excerpt"]
    assert "the excerpt of a" in "".join(cluster.spawn(*verify()).communicate())


@pytest.mark.parametrize("file", ["out.jsonl", "out.parquet"])
def test_exported_vectors_and_passages_can_be_imported(cluster, tmp_path, file):
    first, second = (
        cluster.client().create_collection(tmp_path.name + it, metric="dot", **SCHEMA) for it in "ab"
    )
    records, vectors = corpus(20)
    first.upload(records, vectors)
    passages = [{"start": at, "end": 4, "vector": vectors[at]} for at in range(3)]
    first.write([{"id": "D00003-bare"}, {"id": "D00004-long", "text": "long", "passages": passages}])
    cluster.run(
        "export",
        first.name,
        "--with-vectors",
        "--all-attributes",
        "--include-privileged",
        "--page-size=7",
        "-o",
        file,
    )
    cluster.run("import", second.name, file, "--ignore=rank,score,score_bits")

    def content(collection):
        url = f"{cluster.urls[0]}/v1/collections/{collection.name}/search"
        return cluster.http.post(url, json={"k": 99, "include": ["text", "attributes", "vector"]}).json()[
            "hits"
        ]

    assert content(second) == content(first) and len(content(first)) == 22
    assert "can hold vectors" in cluster.refuse("export", first.name, "--with-vectors", "-o", "out.csv")


@pytest.mark.parametrize("kind", [pa.list_(pa.float32()), pa.large_list(pa.float64())])
def test_each_row_of_parquet_keeps_its_own_vector_beside_bad_ones(cluster, empty, kind):
    good = np.eye(8).tolist()
    rows = [good[0], None, [], good[3], [1.0, None, *good[0][2:]], [float("nan")] * 8, good[6]]
    table = pa.table({"id": list("0123456"), "vector": pa.array(rows, kind), "text": ["memo"] * 7})
    pq.write_table(table, "in.parquet", row_group_size=2)
    assert (
        json.loads(cluster.run("import", empty.name, "in.parquet", "--rejects=bad.jsonl", "--json"))[
            "rejected"
        ]
        == 3
    )
    found = {hit.id: hit.vector is not None and list(hit.vector) for hit in empty.search(include=["vector"])}
    assert found == {"0": good[0], "1": False, "3": good[3], "6": good[6]}


@pytest.mark.parametrize("file", ["out.jsonl", "out.parquet"])
def test_no_export_has_the_reviewers_tags_unasked(cluster, empty, file):
    empty.add_attributes({"tags": "keywords"})
    empty.write([{"id": "a", "custodian": "lay", "tags": ["hot-damaging"]}])

    def exported(*flags):
        said = cluster.run("export", empty.name, "-o", file, "--not-privileged=tags", *flags)
        return said, str(pq.read_table(file).to_pylist()) if "parquet" in file else Path(file).read_text()

    said, content = exported()
    assert "lay" in content and "hot-damaging" not in content and "tags" in said
    assert "hot-damaging" in exported("--all-attributes")[1]


def test_a_batch_on_the_command_line_answers_each_line_as_a_search_would(cluster, cases):
    lines = ["price", "", '"bid rigging"', '{"vector": [1, 0, 0, 0, 0, 0, 0, 0], "k": 2}']
    Path("searches.txt").write_text("\r\n".join(lines * 350), encoding="utf-16")
    command = ["search", "cases", "--batch=searches.txt", "--where=custodian=c1", "-k3"]
    answers = [json.loads(it) for it in cluster.run(*command, "--json").splitlines()]
    own = {"eq": {"custodian": "c1"}}
    expected = [
        cases.search(text="price", filter=own, k=3),
        cases.search(filter={"and": [own, {"match": lines[2]}]}, k=3),
        cases.search(vector=np.eye(8)[0], filter=own, k=2),
    ]
    assert [[hit["id"] for hit in it["hits"]] for it in answers] == [
        [hit.id for hit in it] for it in expected
    ] * 350
    Path("searches.txt").write_text("\n".join(lines))
    assert "Line 4" in cluster.run(*command, "--receipt=receipts.jsonl")
    assert expected[2].hits[1].id in cluster.run("rerun", "receipts.jsonl")
    for bad in '{"vector": [1]}', '{"txt": "a"}', "a AND":
        Path("searches.txt").write_text(f"price\n\n{bad}")
        assert "line 3" in cluster.refuse(*command)
