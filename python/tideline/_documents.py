"""Converts mappings, DataFrames and Arrow tables into the documents of a write."""

import base64
import sys
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence, Sized
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from ._transport import Base64

#: The fields of a record that are not attributes.
OWN_FIELDS = ("id", "text", "vector")
ROWS_AT_A_TIME = 1024
#: Well under the 64 MiB of a body, even if JSON spells each character with six bytes.
BATCH_BYTES = 4 << 20
LARGEST_EXACT_FLOAT = 2**53


def packed(vector: ArrayLike) -> Base64:
    components = np.asarray(vector, dtype="<f4")
    if components.ndim != 1:
        raise ValueError(f"a vector has one axis, but this has the shape {components.shape}")
    return Base64(base64.b64encode(components.tobytes()))


def document_body(record: Mapping[str, Any]) -> dict[str, Any]:
    """All but `id`, `text`, `vector` and `passages` are attributes, as are those within `attributes`."""
    fields = _without_missing(record)
    if "id" not in fields:
        raise ValueError(f"a document has no `id`, only {list(fields)}")
    body = {name: fields.pop(name) for name in OWN_FIELDS if name in fields}
    if isinstance(body["id"], int | np.integer):
        body["id"] = str(body["id"])
    if "vector" in body:
        body["vector"] = packed(body["vector"])
    if _are_passages(fields.get("passages")):
        body["passages"] = [{**it, "vector": packed(it["vector"])} for it in fields.pop("passages")]
    nested = (
        _without_missing(fields.pop("attributes")) if isinstance(fields.get("attributes"), Mapping) else {}
    )
    if twice := fields.keys() & nested.keys():
        raise ValueError(f"document {body['id']!r} gives {sorted(twice)} twice")
    attributes = {name: copied(_restore_integer(value)) for name, value in (fields | nested).items()}
    return body | {"attributes": attributes}


def copied(value: Any) -> Any:
    """A generator may fill one list anew for each record, before the earlier records are encoded."""
    if isinstance(value, list | np.ndarray):
        return value.copy()
    return {name: copied(it) for name, it in value.items()} if isinstance(value, Mapping) else value


def _are_passages(value: Any) -> bool:
    """An attribute may be named `passages` too, but is never a list of mappings."""
    return isinstance(value, list | tuple | np.ndarray) and all(isinstance(it, Mapping) for it in value)


def records(documents: Any, vectors: ArrayLike | None) -> Iterator[Mapping[str, Any]]:
    if vectors is None:
        return _rows(documents)
    matrix = np.asarray(vectors)
    if not isinstance(documents, Sized):
        raise TypeError("with `vectors`, documents need a length, so that a mismatch shows before any write")
    if len(documents) != len(matrix):
        raise ValueError(f"there are {len(documents)} documents, but {len(matrix)} vectors")
    return ({**row, "vector": vector} for row, vector in zip(_rows(documents), matrix, strict=True))


def columns(documents: Any) -> list[Any]:
    """The columns of a DataFrame or an Arrow table. Mappings have none, since each names its own fields."""
    if hasattr(documents, "iloc") and documents.ndim == 2:
        _check_names(documents.columns)
        return [*documents.columns, *documents.index.names]
    if hasattr(documents, "to_batches"):
        _check_names(documents.schema.names)
        return list(documents.schema.names)
    return []


def last_bodies(documents: Any, vectors: ArrayLike | None, scope: str | None) -> Iterator[dict[str, Any]]:
    """Leaves out each record whose id comes again, unless the documents can be read only once.

    Two records that differ in the attribute `scope` are two documents, so neither may take the other's place.
    """
    ids = [str(id) for id in _ids(documents)]
    last = {id: place for place, id in enumerate(ids)}
    superseded = {place for place, id in enumerate(ids) if last[id] != place}
    scopes: dict[str, Any] = {}
    for place, body in enumerate(map(document_body, records(documents, vectors))):
        value = body["attributes"].get(scope)
        if scope and scopes.setdefault(body["id"], value) != value:
            raise ValueError(
                f"the id {body['id']!r} comes with `{scope}` as {scopes[body['id']]!r} and as {value!r}. "
                "All scopes share the collection's ids, so give these records ids of their own"
            )
        if place not in superseded:
            yield body


def _ids(documents: Any) -> Iterable[Any]:
    if isinstance(documents, Sequence):
        return [row.get("id") for row in documents]
    if "id" not in columns(documents):
        return []
    if not hasattr(documents, "iloc"):
        return list(documents.column("id").to_pylist())
    return list(documents["id"] if "id" in documents.columns else documents.index.get_level_values("id"))


def batches(bodies: Iterable[dict[str, Any]], most: int) -> Iterator[list[dict[str, Any]]]:
    """A write may name an id only once, so within a batch the later record replaces the earlier."""
    batch: dict[str, dict[str, Any]] = {}
    size = 0
    for body in bodies:
        batch[body["id"]] = body
        size += len(body.get("text", "")) + len(body.get("vector", "")) + len(str(body["attributes"]))
        size += sum(len(passage["vector"]) for passage in body.get("passages", ()))
        if len(batch) >= most or size >= BATCH_BYTES:
            yield list(batch.values())
            batch = {}
            size = 0
    if batch:
        yield list(batch.values())


def _rows(documents: Any) -> Iterator[Mapping[str, Any]]:
    if hasattr(documents, "iloc"):
        _check_index_against_columns(documents)
        # A named index was a column once, and dropping it could silently lose a mark such as `privileged`.
        if named := [it for it in documents.index.names if it is not None and it not in documents.columns]:
            documents = documents.reset_index(named)
        for start in range(0, len(documents), ROWS_AT_A_TIME):
            yield from documents.iloc[start : start + ROWS_AT_A_TIME].to_dict("records")
    elif hasattr(documents, "to_batches"):
        _check_range_index(documents.schema)
        for batch in documents.to_batches(ROWS_AT_A_TIME):
            yield from _arrow_rows(batch)
    else:
        yield from documents


def _arrow_rows(batch: Any) -> Iterable[Mapping[str, Any]]:
    """The vectors stay arrays, since a Python float for each component takes longer than all the rest."""
    if "vector" not in batch.schema.names:
        return list(batch.to_pylist())
    rows = batch.select([name for name in batch.schema.names if name != "vector"]).to_pylist()
    vectors = batch.column("vector").to_numpy(zero_copy_only=False)
    return (row | {"vector": vector} for row, vector in zip(rows, vectors, strict=True))


def _check_names(columns: Iterable[Any]) -> None:
    """Of two columns with one name, a row would keep only the last."""
    if twice := [name for name, count in Counter(columns).items() if count > 1]:
        raise ValueError(f"two columns are named {twice[0]!r}")


def _check_index_against_columns(frame: Any) -> None:
    """An index with the name of a column is left out, so it must say nothing else."""

    def values(series: Any) -> list[Any]:
        return [None if is_missing else it for it, is_missing in zip(series, series.isna(), strict=True)]

    for level, name in enumerate(frame.index.names):
        is_column = name is not None and name in frame.columns
        if is_column and values(frame.index.get_level_values(level)) != values(frame[name]):
            raise ValueError(f"the index {name!r} differs from the column of that name; drop or rename one")


def _check_range_index(schema: Any) -> None:
    """Arrow notes only the range of an evenly spaced index, and keeps that note if the rows are sorted."""
    for index in (schema.pandas_metadata or {}).get("index_columns", []):
        name = index.get("name") if isinstance(index, dict) else None
        if name is not None and str(name) not in schema.names:
            raise ValueError(
                f"the table lacks the values of the index {name!r}; make it with `preserve_index=True`, "
                "or leave the index out with `replace_schema_metadata()`"
            )


def _without_missing(record: Mapping[str, Any]) -> dict[str, Any]:
    pandas = sys.modules.get("pandas")
    no_value, no_time = getattr(pandas, "NA", None), getattr(pandas, "NaT", None)
    return {
        name: value
        for name, value in record.items()
        if not (
            value is None
            or value is no_value
            or value is no_time
            or (isinstance(value, float | np.floating | np.datetime64) and value != value)
        )
    }


def _restore_integer(value: Any) -> Any:
    """pandas turns a column of integers into floats if a value is missing, and this turns them back."""
    is_whole = isinstance(value, float) and value.is_integer() and abs(value) < LARGEST_EXACT_FLOAT
    return int(value) if is_whole else value
