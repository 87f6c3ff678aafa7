"""`tideline import`, on files that NumPy and Arrow wrote."""

import datetime
import json
import os
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support import SCHEMA, corpus


def save(name, records):
    Path(name).write_text("".join(json.dumps(record) + "\n" for record in records))


def contents(collection):
    hits = collection.ranking(include=["text", "attributes", "vector"])
    return [(hit, None if hit.vector is None else hit.vector.tobytes()) for hit in hits]


def as_jsonl(records, vectors):
    nested = [{"id": it.pop("id"), "text": it.pop("text"), "attributes": it} for it in map(dict, records)]
    save("in.jsonl", [it | {"vector": row.tolist()} for it, row in zip(nested, vectors, strict=True)])
    return ["in.jsonl"]


def as_jsonl_and_npy(records, vectors):
    for name, part in [("a", slice(100)), ("b", slice(100, None))]:
        save(f"{name}.jsonl", records[part])
        np.save(f"{name}.npy", vectors[part])
    return ["a.jsonl", "b.jsonl", "--vectors", "a.npy", "--vectors", "b.npy"]


def as_parquet(records, vectors):
    table = pa.Table.from_struct_array(pa.array(records)).rename_columns({"id": "bates", "text": "body"})
    table = table.append_column("embedding", pa.FixedSizeListArray.from_arrays(vectors.ravel(), 8))
    table = table.append_column("sent", pa.array([datetime.date(2001, 1, 1)] * len(records)))
    pq.write_table(table, "in.parquet", row_group_size=64)
    return "in.parquet --id-field bates --text-field body --vector-field embedding --ignore sent".split()


@pytest.mark.parametrize("width", ["f2", "f4", "f8"])
@pytest.mark.parametrize("form", [as_jsonl, as_jsonl_and_npy, as_parquet])
def test_every_form_gives_what_the_api_gives(cluster, empty, form, width):
    records, vectors = corpus(250)
    vectors = (vectors.astype("f8") / 3).astype(width)
    summary = json.loads(
        cluster.run("import", empty.name, *form(records, vectors), "--batch-size=40", "--json")
    )
    totals = {"records": 250, "documents": 250, "inserted": 250}
    totals |= dict.fromkeys("overwritten skipped unchanged removed different replaced rejected".split(), 0)
    totals |= {"overruled": 0, "without_text": 0}
    assert summary == totals | {"snapshot": empty.describe()["snapshot"]}
    imported = contents(empty)
    other = cluster.client().create_collection(f"{empty.name}-api", **SCHEMA)
    other.write([it | {"vector": row} for it, row in zip(records, vectors, strict=True)])
    assert empty.upload(records, vectors).unchanged == 250
    assert imported == contents(other) and len(imported) == 250
    assert not list(Path().glob("*.progress"))


@pytest.mark.parametrize(
    "line, complaint",
    [
        ('{"id": "x", "privilegd": true}', "did you mean `privileged`?"),
        ('{"id": "x", "date": "May"}', "integer"),
        ('{"id": "x", "vector": [1, 2]}', "has 2 dimensions"),
        ('{"id": "x", "id": "y"}', "duplicate field"),
        ('{"id": "x", "attributes": {"date": 1, "date": null}}', "duplicate field `date`"),
        ('{"id": "x", "date": 1, "attributes": {"date": 2}}', "given twice"),
        ('{"text": "x"}', "--id-field"),
        ('{"id": "x"', "at column 10"),
    ],
)
def test_a_bad_record_is_named_by_file_and_line(cluster, empty, line, complaint):
    Path("in.jsonl").write_text(f'\ufeff{{"id": "good"}}\r\n\n{line}\n')
    said = cluster.refuse("import", empty.name, "in.jsonl", "--check")
    assert "in.jsonl, line 3: " in said and complaint in said


def test_a_bad_row_of_parquet_is_named(cluster, empty):
    pq.write_table(pa.table({"id": [1, 2], "vector": [[1.0] * 8, [float("nan")] * 8]}), "in.parquet")
    assert "in.parquet, row 2: vector[0]: NaN must be finite" in cluster.refuse(
        "import", empty.name, "in.parquet"
    )


def test_vectors_that_do_not_line_up_are_refused_before_any_write(cluster, empty):
    records, vectors = corpus(50)
    save("in.jsonl", records)
    command = ["import", empty.name, "in.jsonl", "--vectors=in.npy", "--batch-size=5"]
    for matrix, complaint in [(vectors[1:], "49 rows"), (np.asfortranarray(vectors), "Fortran")]:
        np.save("in.npy", matrix)
        assert complaint in cluster.refuse(*command)
    np.save("in.npy", vectors)
    Path("in.npy").write_bytes(Path("in.npy").read_bytes()[:-4])
    assert "cut short" in cluster.refuse(*command)
    assert contents(empty) == []


def test_the_last_record_with_an_id_counts(cluster, empty):
    save("in.jsonl", [{"id": str(number % 7), "date": number} for number in range(140)])
    for size in (3, 20):
        cluster.run("import", empty.name, "in.jsonl", "--batch-size", size)
        assert [hit.attributes["date"] for hit, _ in contents(empty)] == list(range(133, 140))


def test_a_bad_record_stops_it_before_anything_is_written(cluster, empty):
    records, _ = corpus(100)
    save("in.jsonl", records[:75] + [{"id": ""}] + records[76:])
    assert "line 76" in cluster.refuse("import", empty.name, "in.jsonl", "--batch-size=10")
    assert contents(empty) == [] and not list(Path().glob("*.progress"))


def test_the_summary_counts_the_records_that_have_no_text(cluster, empty):
    Path("in.csv").write_text("id,text\na,memo\nb,\nc, \nd,\nd,lunch\n")
    for flags in ["--check"], []:
        assert "2 records have no text" in cluster.run("import", empty.name, "in.csv", *flags)


def test_a_pipe_is_refused_since_it_can_be_read_only_once(cluster, empty):
    os.mkfifo("in.jsonl")
    assert "must be a file or a folder" in cluster.refuse("import", empty.name, "in.jsonl")
