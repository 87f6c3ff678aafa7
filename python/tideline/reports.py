"""What `Collection.explain` and `Collection.terms` give."""

from __future__ import annotations

from collections.abc import Mapping
from dataclasses import asdict, dataclass, field
from typing import TYPE_CHECKING, Any, Self

from .results import Attribute, Receipt

if TYPE_CHECKING:
    import pandas


@dataclass(frozen=True)
class Explanation:
    """How an expression is read, in Tideline's syntax, and what its patterns stand for."""

    snapshot: int
    match: str
    #: The patterns that dtSearch may expand to other words.
    approximate: list[str]
    #: For each pattern its commonest tokens, in order, and how many documents hold each.
    expansions: dict[str, dict[str, int]]
    receipt: Receipt = field(repr=False)

    @classmethod
    def from_json(cls, body: Mapping[str, Any]) -> Self:
        expansions = {
            pattern: {it["token"]: it["count"] for it in tokens}
            for pattern, tokens in body["expansions"].items()
        }
        return cls(body["snapshot"], body["match"], body["approximate"], expansions, body["receipt"])


@dataclass(frozen=True)
class Counts:
    hits: int
    #: None unless `families` was given.
    hits_with_families: int | None
    unique_hits: int

    @classmethod
    def from_json(cls, body: Mapping[str, Any]) -> Self:
        return cls(body["hits"], body.get("hits_with_families"), body["unique_hits"])


@dataclass(frozen=True)
class Term:
    """A term as it was sent, how it was read, and its figures."""

    term: str
    match: str
    approximate: list[str]
    counts: Counts


@dataclass(frozen=True)
class Group:
    """The figures for the documents that have one value, or with `None` for those that have none."""

    value: Attribute | None
    documents: int
    terms: list[Counts]
    total: Counts


@dataclass(frozen=True)
class TermReport:
    snapshot: int
    #: How many pass the filter.
    documents: int
    terms: list[Term]
    total: Counts
    split: list[Group] | None
    receipt: Receipt = field(repr=False)

    @classmethod
    def from_json(cls, body: Mapping[str, Any]) -> Self:
        terms = [
            Term(it["term"], it["match"], it["approximate"], Counts.from_json(it)) for it in body["terms"]
        ]
        split = [_group(it) for it in body["split"]] if "split" in body else None
        total = Counts.from_json(body["total"])
        return cls(body["snapshot"], body["documents"], terms, total, split, body["receipt"])

    def to_pandas(self) -> pandas.DataFrame:
        """One row for each term. With a split, one for each value and term, and the value first."""
        import pandas

        def row(term: Term, counts: Counts) -> dict[str, Any]:
            return {"term": term.term, "match": term.match, **asdict(counts)}

        if self.split is None:
            return pandas.DataFrame([row(term, term.counts) for term in self.terms])
        pairs = [(group, *pair) for group in self.split for pair in zip(self.terms, group.terms, strict=True)]
        table = pandas.DataFrame([row(term, counts) for _, term, counts in pairs])
        # Left to itself, pandas would round integers to floats in a column with a missing value.
        table.insert(0, "value", pandas.Series([group.value for group, _, _ in pairs], dtype=object))
        return table


def _group(body: Mapping[str, Any]) -> Group:
    terms = [Counts.from_json(it) for it in body["terms"]]
    return Group(body["value"], body["documents"], terms, Counts.from_json(body["total"]))
