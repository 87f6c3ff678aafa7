"""The results of reads and searches: documents, hits and answers."""

from __future__ import annotations

import binascii
import json
import re
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from functools import cache
from typing import TYPE_CHECKING, Any, Self, TypeAlias

import numpy as np
from numpy.typing import NDArray

if TYPE_CHECKING:
    import pandas
    import pyarrow

#: One value, or one keyword of a list. A date is a string such as "2001-12-07T13:14:00.000Z".
Value: TypeAlias = str | int | bool
Attribute: TypeAlias = Value | list[str]
#: Signed, and to be kept as it is: `json.dump` it, and give it to `Client.rerun` years later.
Receipt: TypeAlias = dict[str, Any]

DEFAULT_RRF_WINDOW = 1000
FIXED_COLUMNS = ("id", "score", "text", "vector", "highlights")
RETURNED_DATE = re.compile(r"\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d\.\d{3}Z")


@dataclass(frozen=True)
class Passage:
    """`start` and `end` count bytes of the text's UTF-8, not characters."""

    start: int
    end: int
    vector: NDArray[np.float32] = field(compare=False)


@dataclass(frozen=True)
class BestPassage:
    """The passage that gave a hit its vector score. `index` is its place among the document's."""

    index: int
    start: int
    end: int
    text: str


@dataclass(frozen=True)
class Document:
    id: str
    text: str
    vector: NDArray[np.float32] | None = field(compare=False)
    attributes: dict[str, Attribute]
    passages: list[Passage] | None = None

    @classmethod
    def from_json(cls, body: Mapping[str, Any]) -> Self:
        return cls(body["id"], body["text"], _vector(body), body["attributes"], _passages(body))


class Uploaded(int):
    """The number of a snapshot that shows an upload, with what became of the last record of each id."""

    inserted: int
    replaced: int
    #: Skipped, because the document was there already.
    unchanged: int
    #: Skipped, because the document had been deleted or purged.
    removed: int
    #: Skipped, with the fields in which each differs from its document as that was upserted.
    different: dict[str, list[str]]
    #: With `replace`, the fields of each record that have kept a patch's value. A patch can change them.
    overruled: dict[str, list[str]]
    #: Left out, with the reason why the model has no vector for each.
    unembedded: dict[str, str]
    without_text: int


@dataclass(frozen=True)
class Patched:
    """The first snapshot that shows a patch by filter, and how many documents the filter chose."""

    snapshot: int
    count: int


@dataclass(frozen=True)
class Purged:
    """A purge's last write. For a scope, also how many documents it purged and kept."""

    snapshot: int
    documents: int | None
    kept: int | None


@dataclass(frozen=True)
class Highlight:
    """`start` and `end` count bytes of the text's UTF-8, not characters."""

    start: int
    end: int
    text: str


@dataclass(frozen=True)
class Excerpt:
    """A few lines of a text. Its `parts` are alternately plain and highlighted."""

    start: int
    end: int
    parts: list[str]

    @property
    def text(self) -> str:
        return "".join(self.parts)


@dataclass(frozen=True)
class Hit:
    """What the search didn't `include` is None."""

    id: str
    score: float
    score_bits: str
    text: str | None
    attributes: dict[str, Attribute] | None
    vector: NDArray[np.float32] | None = field(compare=False)
    highlights: list[Highlight] | None
    #: In a search with `sort`: the document's value if it has one, or its digest in a sample.
    sort: Value | None = None
    passage: BestPassage | None = None
    #: All the document's passages, if the search included `vector`.
    passages: list[Passage] | None = None
    excerpt: Excerpt | None = None
    #: In a search of several collections, the one that has the document.
    collection: str | None = None
    #: That of its page, for the page after it. It is no field, since it says nothing of the document.
    _fingerprint = None

    @classmethod
    def from_json(cls, body: Mapping[str, Any]) -> Self:
        # The constructor of a frozen class takes several times as long, which shows in 100,000 hits.
        hit = object.__new__(cls)
        fields = vars(hit)
        fields.update(EMPTY_HIT)
        fields.update(body)
        for name in body.keys() & HIT_READERS.keys():
            fields[name] = HIT_READERS[name](body)
        return hit


EMPTY_HIT = dict.fromkeys(Hit.__dataclass_fields__)
#: How to read those fields of a hit that aren't plain JSON.
HIT_READERS: dict[str, Callable[[Mapping[str, Any]], object]] = {
    "vector": lambda body: _vector(body),
    "passages": lambda body: _passages(body),
    "highlights": lambda body: [_from_fields(Highlight, it) for it in body["highlights"]],
    "passage": lambda body: _from_fields(BestPassage, body["passage"]),
    "excerpt": lambda body: _from_fields(Excerpt, body["excerpt"]),
}


def _from_fields(kind: Any, body: Mapping[str, Any]) -> object:
    return kind(*[body[name] for name in kind.__dataclass_fields__])


class Hits(Iterable[Hit]):
    """What an answer and a ranking have in common."""

    #: Fetches the collection's settings, which alone tell a date from a keyword that looks like one.
    _describe: Callable[[], Mapping[str, Any]]

    def to_pandas(self) -> pandas.DataFrame:
        """One row for each hit, best first, and a column for each attribute. Dates are timestamps in UTC."""
        import pandas

        def series(name: str, values: Any) -> Any:
            if isinstance(values, np.ndarray):
                return pandas.Series(values).dt.tz_localize("UTC")
            if name in ("vector", "highlights") or any(isinstance(value, list) for value in values):
                return pandas.Series(values, dtype=object)
            # Left to itself, pandas would round integers to floats in a column with a missing value.
            return np.array(values, np.float32) if name == "score" else pandas.array(values)

        return pandas.DataFrame({name: series(name, values) for name, values in self._columns().items()})

    def to_arrow(self) -> pyarrow.Table:
        """The same table as `to_pandas`."""
        import pyarrow

        types = {"id": pyarrow.string(), "score": pyarrow.float32()}
        columns = self._columns()
        types |= {
            name: pyarrow.timestamp("ms", "UTC") for name, it in columns.items() if isinstance(it, np.ndarray)
        }
        return pyarrow.table({name: pyarrow.array(it, types.get(name)) for name, it in columns.items()})

    def to_numpy(self) -> NDArray[np.float32]:
        """A row for each hit: its vector, or the mean of its passages'. The search must `include` vectors."""
        rows = []
        for hit in self:
            if hit.passages:
                rows.append(np.mean([passage.vector for passage in hit.passages], axis=0))
            elif hit.vector is not None:
                rows.append(hit.vector)
            else:
                raise ValueError(f"{hit.id!r} has no vector, or the search didn't include it")
        return np.array(rows) if rows else np.empty((0, self._describe().get("dimensions") or 0), np.float32)

    def _columns(self) -> dict[str, Any]:
        """Each column is a list, except that a column of dates is a NumPy array."""
        hits = list(self)
        describe = cache(self._describe)
        columns: dict[str, Any] = {"id": [hit.id for hit in hits], "score": [hit.score for hit in hits]}
        fixed = FIXED_COLUMNS + tuple(
            it for it in ("passage", "excerpt", "collection") if any(getattr(hit, it) for hit in hits)
        )
        for name in sorted({name for hit in hits for name in hit.attributes or ()}):
            clashes = name in fixed or name.startswith("attributes.")
            values: Any = [(it.attributes or {}).get(name) for it in hits]
            may_be_dates = all(RETURNED_DATE.fullmatch(str(value)) for value in values if value is not None)
            if may_be_dates and describe()["attributes"].get(name) == "date":
                values = np.array([value and value.removesuffix("Z") for value in values], "datetime64[ms]")
            columns[f"attributes.{name}" if clashes else name] = values
        content: dict[str, list[Any]] = {
            "collection": [hit.collection for hit in hits],
            "text": [hit.text for hit in hits],
            "vector": [hit.vector for hit in hits],
            "passage": [hit.passage and hit.passage.text for hit in hits],
            "excerpt": [hit.excerpt and hit.excerpt.text for hit in hits],
            "highlights": [hit.highlights and [span.text for span in hit.highlights] for hit in hits],
        }
        return columns | {name: it for name, it in content.items() if any(value is not None for value in it)}


@dataclass(frozen=True)
class Answer(Hits):
    """Complete and exact. Iterating gives its hits."""

    snapshot: int
    hits: list[Hit]
    count: int | None
    receipt: Receipt = field(repr=False)
    profile: dict[str, Any] | None
    #: For each facet that was asked for, its values in order, and how many matches have each.
    facets: dict[str, dict[Value, int]] = field(default_factory=dict)
    #: Whether it comes from a second site, which may lack the first site's newest writes.
    following: bool = field(default=False, compare=False)
    _describe: Callable[[], Mapping[str, Any]] = field(kw_only=True, repr=False, compare=False)

    @classmethod
    def from_json(cls, body: Mapping[str, Any], describe: Callable[[], Mapping[str, Any]]) -> Self:
        hits = [Hit.from_json(hit) for hit in body["hits"]]
        if fingerprint := body.get("fingerprint"):
            for hit in hits:
                vars(hit)["_fingerprint"] = fingerprint
        facets = {
            name: {it["value"]: it["count"] for it in buckets}
            for name, buckets in body.get("facets", {}).items()
        }
        return cls(
            body["snapshot"],
            hits,
            body.get("count"),
            body["receipt"],
            body.get("profile"),
            facets,
            body.get("following", False),
            _describe=describe,
        )

    @property
    def collections(self) -> list[str]:
        """Those that were searched."""
        return list(self.receipt.get("collections") or [self.receipt["collection"]])

    @property
    def left_out(self) -> list[str]:
        """The closed collections that `open_only` has left out."""
        return list(self.receipt.get("left_out", ()))

    @property
    def cut_by_window(self) -> int | None:
        """The window of rank fusion, if a ranking may have filled it. More may then match than `count`."""
        window = fusion_window(json.loads(self.receipt["request"]))
        return window if window and (self.count or 0) >= window else None

    def __iter__(self) -> Iterator[Hit]:
        return iter(self.hits)


def fusion_window(query: Mapping[str, Any]) -> int | None:
    """The window of rank fusion, if the query uses that."""
    fusion = query.get("fusion") or {"rrf": {}}
    has_both = query.get("text") is not None and query.get("vector") is not None
    return int(fusion["rrf"].get("window", DEFAULT_RRF_WINDOW)) if has_both and "rrf" in fusion else None


def _passages(body: Mapping[str, Any]) -> list[Passage] | None:
    if "passages" not in body:
        return None
    return [Passage(it["start"], it["end"], unpacked(it["vector"])) for it in body["passages"]]


def _vector(body: Mapping[str, Any]) -> NDArray[np.float32] | None:
    return unpacked(body["vector"]) if "vector" in body else None


def unpacked(vector: str | list[float]) -> NDArray[np.float32]:
    """Reads either of the forms that JSON gives a vector."""
    numbers = np.frombuffer(binascii.a2b_base64(vector), "<f4") if isinstance(vector, str) else vector
    return np.array(numbers, np.float32)
