"""Writing and searching one collection. `blocking.py` offers the same calls without `await`."""

from __future__ import annotations

import json
import re
import uuid
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import partial
from typing import TYPE_CHECKING, Any, Literal, TypedDict, Unpack

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ._documents import OWN_FIELDS, batches, columns, copied, document_body, last_bodies, packed
from ._families import Families
from ._paths import named, path_of, query_of
from ._transport import Transport, encoded, given
from ._upload import Upload
from .errors import Conflict, Error, InvalidRequest, TooLarge
from .history import Change
from .ranking import AsyncRanking, Pager
from .reports import Explanation, TermReport
from .results import Answer, Document, Hit, Patched, Purged, Uploaded, fusion_window, unpacked

if TYPE_CHECKING:
    import pandas
    import pyarrow

SUM = {"sum": {"text": 1, "vector": 1}}
TEXTS_PER_CALL = 32
SEARCHES_PER_CALL = 1000
PLACE = re.compile(r"(?<=^searches\[)\d+")

AttributeKind = Literal["keyword", "keywords", "integer", "date", "boolean", "text"]


class Query(TypedDict, total=False):
    """What a search and a ranking have in common. The fields are those of `docs/reference/api.md`."""

    text: str | None
    vector: ArrayLike | None
    sentence: str | None
    fusion: Mapping[str, Mapping[str, float]] | None
    filter: Mapping[str, Any] | None
    scope: str | int | bool | None
    sort: Mapping[str, str | bool] | None
    #: The name of a keyword attribute, or `{"by": name}`.
    collapse: str | Mapping[str, str] | None
    include: Sequence[Literal["text", "attributes", "vector", "highlights", "passage", "excerpt"]]
    #: The only attributes to return.
    attributes: Sequence[str] | None
    timeout_ms: int | None


class ReportOptions(TypedDict, total=False):
    """What `explain` and `terms` have in common. The fields are those of `docs/guides/term-reports.md`."""

    syntax: Literal["tideline", "dtsearch"] | None
    within: Mapping[str, Any] | None
    scope: str | int | bool | None
    snapshot: int | None
    timeout_ms: int | None


class Edit(TypedDict, total=False):
    """What a patch does to a document's attributes. `remove` and then `add` change lists of keywords."""

    set: Mapping[str, Any]
    unset: Sequence[str]
    remove: Mapping[str, Sequence[str]]
    add: Mapping[str, Sequence[str]]


class Searchable(ABC):
    """The searches of one collection, or of several."""

    async def search(
        self,
        *,
        k: int = 10,
        snapshot: int | None = None,
        after: Hit | None = None,
        skip_hidden: bool | None = None,
        count: bool = False,
        facets: Mapping[str, Mapping[str, int | str]] | None = None,
        profile: bool = False,
        request_id: str | None = None,
        **query: Unpack[Query],
    ) -> Answer:
        """The best `k` matches. With neither `text` nor `vector`, a listing by id or by `sort`.

        With `skip_hidden`, which is the default for a later page, documents that have been hidden from the
        caller since `snapshot` are left out. Without it, they make the search `Forbidden`.
        """
        asked = given(k=k, snapshot=snapshot, after=after, count=count, facets=facets, profile=profile)
        body = _search_body(asked | given(request_id=request_id, skip_hidden=skip_hidden, **query))
        return await self._search(body)

    async def ranking(
        self, *, snapshot: int | None = None, page_size: int = 10_000, **query: Unpack[Query]
    ) -> AsyncRanking:
        """All matches, best first, from one snapshot however long they take to read.

        Rank fusion ranks only the best hits by text and by vector. If that leaves matches out, this raises
        `ValueError`, unless you have asked for it by naming the `fusion`.
        """
        # By the time of later pages, the caller may have changed its objects.
        vector = None if query.get("vector") is None else np.array(query["vector"])
        query = json.loads(encoded({**query, "vector": None})) | {"vector": vector}
        as_given = dict(query)
        # A model may not give the same vector twice, and all pages must rank by one.
        if query.get("vector") is None and (sentence := query.pop("sentence", None)) is not None:
            query["vector"] = await self._embed(sentence)
        if (filter := query.get("filter")) is not None:
            query["filter"] = await self._without_sentences(filter)
        if snapshot is not None and (as_given.keys() != query.keys() or filter != query.get("filter")):
            # Only a search by the sentences shows that the snapshot's vectors are of the present model.
            await Pager(partial(self.search, **as_given), 1).page(snapshot=snapshot)
        # `k` may not exceed the window, and a wider window would be another ranking.
        page_size = min(page_size, fusion_window(query) or page_size)
        pager = Pager(partial(self.search, **query), page_size)
        first = await pager.page(snapshot=snapshot, count=True)
        pager.search = search = partial(self._as_searched(first).search, **query)
        ranking = AsyncRanking(pager, first)
        if ranking.cut_by_window and not query.get("fusion"):
            matches = (await search(fusion=SUM, k=1, count=True, snapshot=ranking.snapshot)).count
            if matches != ranking.count:
                raise ValueError(
                    f"the window of rank fusion holds only {ranking.count} of the {matches} matches. "
                    f"Give fusion={SUM} for all of them, or fusion={{'rrf': {{}}}} for those in the window"
                )
        return ranking

    def _as_searched(self, answer: Answer) -> Searchable:
        """Exactly the collections that have given this answer."""
        return self

    @abstractmethod
    async def _search(self, body: dict[str, Any]) -> Answer: ...

    @abstractmethod
    async def _embed(self, sentence: str) -> NDArray[np.float32]: ...

    async def _without_sentences(self, filter: Mapping[str, Any]) -> Mapping[str, Any]:
        """The filter, with a vector in place of the sentence of each `similar`."""
        match filter:
            case {"similar": {"sentence": str(sentence), **rest}} if "vector" not in rest:
                return {**filter, "similar": rest | {"vector": packed(await self._embed(sentence))}}
            case {"not": inner} if isinstance(inner, Mapping):
                return {**filter, "not": await self._without_sentences(inner)}
            case {"related": {"to": inner, **rest}} if isinstance(inner, Mapping):
                return {**filter, "related": rest | {"to": await self._without_sentences(inner)}}
        lists = [name for name in ("and", "or") if isinstance(filter.get(name), list)]
        return {
            **filter,
            **{name: [await self._without_sentences(it) for it in filter[name]] for name in lists},
        }


class AsyncCollection(Searchable):
    """Made by `AsyncClient.collection` or `AsyncClient.create_collection`."""

    def __init__(self, transport: Transport, name: str) -> None:
        self._transport = transport
        self._path = partial(path_of, "collections", name)
        self.name = name

    def as_user(self, user: str | None = None, *, key: str | None = None) -> AsyncCollection:
        """The same collection for another user, as with `AsyncClient.as_user`."""
        return AsyncCollection(self._transport.as_user(user, key), self.name)

    async def describe(self) -> dict[str, Any]:
        """Its settings, and in `snapshot` the number of its last write."""
        return dict(await self._transport.read("GET", self._path()))

    async def add_attributes(self, attributes: Mapping[str, AttributeKind]) -> None:
        """Earlier documents have no value for them. Another kind for a known name is a `Conflict`."""
        await self._transport.change("PATCH", self._path(), {"attributes": attributes}, repeatable=True)

    async def raise_replicas(self, replicas: int) -> None:
        """Gives each shard this many, which are copied in the background. Fewer than now is a `Conflict`."""
        await self._transport.change("PUT", self._path("replicas"), {"replicas": replicas}, repeatable=True)

    async def split(self, shards: int, *, automatic: bool = False, scatter: bool = False) -> None:
        """Begins to split it into this multiple of its shards. Meanwhile `describe` has `splitting`.

        It keeps that number unless it is `automatic`. `scatter` spreads replicas that 0.8.0 has placed."""
        choices = {name: True for name, chosen in [("automatic", automatic), ("scatter", scatter)] if chosen}
        body = {"shards": shards, **choices}
        await self._transport.change("PUT", self._path("shards"), body, repeatable=False)

    async def cancel_split(self) -> None:
        """Gives up the split that is under way, if there is one."""
        await self._transport.change("DELETE", self._path("split"), None, repeatable=False)

    async def close_into(self, archive: str) -> None:
        """Moves it into one of the nodes' `archives`, its only copy from then on, and waits for that."""
        await self._change_state("close", archive, lambda it: it["state"] == "closed")

    async def open(self, archive: str | None = None) -> None:
        """Brings it back, by default from the archive that it was closed into. Returns once it is open."""
        await self._change_state("open", archive, lambda it: it["state"] == "open")

    async def promote(self) -> int:
        """Lets a second site's copy take writes. Returns the last write that it has of the first site."""
        return int((await self._change_state("promote", None, lambda it: "follows" not in it))["snapshot"])

    async def _change_state(self, route: str, archive: str | None, until: Callable[[Any], bool]) -> Any:
        """The node waits ten seconds for the change, and goes on with it afterwards."""
        body = given(archive=archive)
        return await self._transport.change("POST", self._path(route), body, repeatable=True, until=until)

    async def write(
        self,
        upsert: Iterable[Mapping[str, Any]] = (),
        delete: Iterable[str] = (),
        *,
        patch: Iterable[Mapping[str, Any]] = (),
        if_unchanged_since: int | None = None,
        idempotency_key: str | None = None,
    ) -> int:
        """Makes all of these changes or none, and returns the first snapshot that shows them.

        Each patch has an `id` and the fields of an `Edit`. With `if_unchanged_since`, it raises `Conflict`
        if a write after that snapshot has changed one of the ids. So 0 means that they never existed.
        """
        _require_list("`upsert` takes a list of documents", upsert)
        _require_list("`delete` takes a list of ids", delete)
        _require_list("`patch` takes a list of patches", patch)
        documents = [document_body(record) for record in upsert]
        changes = {"upsert": documents, "patch": [copied(each) for each in patch], "delete": list(delete)}
        body = changes | given(if_unchanged_since=if_unchanged_since)
        return int((await self._change("write", body, idempotency_key))["snapshot"])

    async def patch(
        self,
        filter: Mapping[str, Any],
        *,
        scope: str | int | bool | None = None,
        snapshot: int | None = None,
        skip_hidden: bool | None = None,
        idempotency_key: str | None = None,
        **edit: Unpack[Edit],
    ) -> Patched:
        """Patches every document that passes the filter at `snapshot`, or now, in one atomic write."""
        body = given(filter=filter, scope=scope, snapshot=snapshot, skip_hidden=skip_hidden, **edit)
        reply = await self._change("patch", body, idempotency_key)
        return Patched(reply["snapshot"], reply["count"])

    async def purge(
        self,
        ids: Iterable[str] | None = None,
        *,
        scope: str | int | bool | None = None,
        shared: Literal["purge", "keep"] | None = None,
    ) -> Purged:
        """Erases every version of these documents, or of all that a `scope` ever had. It can't be undone.

        A document of the scope that also has a version outside it is a `Conflict`, unless `shared` says what
        to do with it. `describe` lists the nodes that still have some of the content, under `erasing`.
        """
        body = _purge_body(ids, scope, shared)
        reply = await self._transport.change("POST", self._path("purge"), body, repeatable=False)
        return Purged(reply["snapshot"], reply.get("documents"), reply.get("kept"))

    async def preview_purge(
        self,
        ids: Iterable[str] | None = None,
        *,
        scope: str | int | bool | None = None,
        shared: Literal["purge", "keep"] | None = None,
    ) -> dict[str, Any]:
        """How many `documents` that purge would erase, and which snapshots it would make `unsearchable`."""
        body = _purge_body(ids, scope, shared)
        return dict(await self._transport.read("POST", self._path("purge", "preview"), body))

    async def upload(
        self,
        documents: Iterable[Mapping[str, Any]] | pandas.DataFrame | pyarrow.Table,
        vectors: ArrayLike | None = None,
        *,
        batch_size: int = 1000,
        replace: bool = False,
        override: Iterable[str] = (),
        move: bool = False,
        bring_back: Iterable[Literal["deleted", "purged", "untraceable"]] = (),
        embed: bool | None = None,
        reembed: bool = False,
        new_model: bool = False,
    ) -> Uploaded:
        """Inserts any number of documents, and returns a snapshot that shows them all.

        It skips an id that exists, unless told to `replace` its document, which then keeps what
        the input has no column for. It skips an id that was removed, unless told to `bring_back` those. If a
        skipped record differs from its document, it raises `NotAllUploaded` once the others are in. One that
        would undo a patch is skipped even with `replace`, unless that attribute is among those to `override`.
        So is one whose id belongs to a scope that it doesn't name, unless it is told to `move` documents.

        `vectors` has one row for each document. Unless `embed` is false, the collection's model, if it has
        one, embeds each that has a text and no vector. With `replace` and `reembed`, it also embeds those
        whose documents have one, and with `new_model` it may be another model than before.
        Each batch is atomic, but the whole is not.
        """
        _require_list("`bring_back` takes a list, such as ['deleted']", bring_back)
        _require_list("`override` takes a list of attributes", override)
        if not columns(documents):
            _require_list("`upload` takes a table, or a list of documents", documents)
        described, names = await self.describe(), columns(documents)
        if embed and not described.get("model"):
            raise InvalidRequest("the collection was made without a `model`, so give a vector")
        embeds = bool(described.get("model")) and embed is not False
        own = [name for name in names if name in described["attributes"] and name not in OWN_FIELDS]
        options = {"columns": own, "replace": replace, "bring_back": list(bring_back), "embed": embeds}
        options |= given(reembed=reembed, override=list(override) or None, move=move or None)
        options |= given(new_model=new_model or None)
        scope = described.get("cluster_by")
        if move or described["attributes"].get(scope) not in ("keyword", "integer", "boolean"):
            scope = None
        change = partial(
            AsyncCollection(self._transport.keeping_to(described["uid"]), self.name)._change, key=None
        )
        families = Families(described)
        upload = Upload(self._transport.io, change, options, described["snapshot"], scope, families)
        # An empty cell says that there is no text, but a missing field says nothing.
        blank = {"text": ""} if "text" in names else {}
        parts = batches(families.in_order(last_bodies(documents, vectors, scope)), batch_size)
        await upload.send_all([blank | body for body in batch] for batch in parts)
        # A gateway may have dropped the header by which each batch names its collection.
        if (await self.describe())["uid"] != described["uid"]:
            raise Conflict(f"{self.name} has been dropped and made again during the upload")
        return upload.outcome()

    async def embed(
        self, texts: Sequence[str], role: Literal["query", "document"] = "query"
    ) -> NDArray[np.float32]:
        """A row for each text, from the collection's model."""
        _require_list("`embed` takes a list of texts", texts)
        rows: list[str] = []
        for start in range(0, len(texts), TEXTS_PER_CALL):
            body = {"texts": list(texts[start : start + TEXTS_PER_CALL]), "as": role}
            rows += (await self._transport.read("POST", self._path("embed"), body))["vectors"]
        return np.array([unpacked(row) for row in rows], np.float32)

    async def search_all(
        self,
        searches: Iterable[Mapping[str, Any]],
        *,
        snapshot: int | None = None,
        timeout_ms: int | None = None,
        request_id: str | None = None,
    ) -> list[Answer]:
        """The answers of many searches at one snapshot. Each mapping has the arguments of `search`.

        They are sent in batches of up to a thousand, each of which has `timeout_ms` to end.
        """
        _require_list("`search_all` takes a list of searches", searches)
        bodies = [_search_body(given(**search)) for search in searches]
        answers: list[Answer] = []
        size = SEARCHES_PER_CALL
        while part := bodies[len(answers) : len(answers) + size]:
            # Like later pages, later batches must survive a colleague's mark.
            part = [{"skip_hidden": True} | body for body in part] if answers else part
            batch = {"searches": part} | given(
                snapshot=snapshot, timeout_ms=timeout_ms, request_id=request_id
            )
            try:
                reply = await self._transport.read("POST", self._path("searches"), batch)
            except Error as error:
                if not isinstance(error, TooLarge) or (size := len(part) // 2) == 0:
                    # The node counts from the start of this part.
                    if place := PLACE.search(str(error)):
                        error.args = (PLACE.sub(str(len(answers) + int(place[0])), str(error)),)
                    raise
            else:
                snapshot = reply["snapshot"]
                answers += [Answer.from_json(it, self._describe_blocking) for it in reply["answers"]]
        return answers

    async def explain(self, match: str, **options: Unpack[ReportOptions]) -> Explanation:
        """How an expression is read, and which tokens each of its patterns stands for."""
        body = given(match=match, **options)
        return Explanation.from_json(await self._transport.read("POST", self._path("explain"), body))

    async def terms(
        self,
        terms: Iterable[str],
        *,
        filter: Mapping[str, Any] | None = None,
        families: str | None = None,
        split: str | Mapping[str, str] | None = None,
        **options: Unpack[ReportOptions],
    ) -> TermReport:
        """The hits of each term. `split` is an attribute, or for a date `{"by": "sent", "per": "month"}`."""
        _require_list("`terms` takes a list of expressions", terms)
        by = {"by": split} if isinstance(split, str) else split
        body = given(terms=list(terms), filter=filter, families=families, split=by, **options)
        return TermReport.from_json(await self._transport.read("POST", self._path("terms"), body))

    async def document(self, id: str, *, snapshot: int | None = None) -> Document:
        path = self._path("documents") + query_of(id=id, snapshot=snapshot)
        return Document.from_json(await self._transport.read("GET", path))

    async def history(self, id: str) -> list[Change]:
        """Who changed the document and when, newest first."""
        changes: list[Change] = []
        before = None
        while True:
            path = self._path("document-history") + query_of(id=id, limit=1000, before=before)
            page = await self._transport.read("GET", path)
            changes += map(Change.from_json, page["changes"])
            if (before := page.get("before")) is None:
                return changes

    async def place_hold(self, label: str, *, scope: str | int | bool | None = None) -> None:
        """Forbids dropping the collection, and purging from it, or only from one `scope`."""
        await self._transport.perform("PUT", self._hold(label), given(scope=scope))

    async def release_hold(self, label: str) -> None:
        """Never sent twice: the second might release a new hold with the same label."""
        await self._transport.perform("DELETE", self._hold(label))

    def _hold(self, label: str) -> str:
        return named("label", "collections", self.name, "holds", label)

    async def _search(self, body: dict[str, Any]) -> Answer:
        reply = await self._transport.read("POST", self._path("search"), body)
        return Answer.from_json(reply, self._describe_blocking)

    async def _embed(self, sentence: str) -> NDArray[np.float32]:
        return np.asarray((await self.embed([sentence]))[0])

    def _describe_blocking(self) -> Mapping[str, Any]:
        return dict(self._transport.get_blocking(self._path()))

    async def _change(self, route: str, body: dict[str, Any], key: str | None) -> Any:
        """Every change gets an idempotency key, so that it is safe to send again."""
        keyed = body | {"idempotency_key": uuid.uuid4().hex if key is None else key}
        return await self._transport.change("POST", self._path(route), keyed, repeatable=True)


def _require_list(rule: str, value: object) -> None:
    """Iterating would give a string's letters, a mapping's keys, or the names of a table's columns."""
    if isinstance(value, str | bytes | bytearray | memoryview | Mapping) or columns(value):
        raise TypeError(f"{rule}, not one alone, a mapping or a whole table")


def _purge_body(ids: Iterable[str] | None, scope: object, shared: str | None) -> dict[str, Any]:
    _require_list("`ids` takes a list", ids)
    return given(ids=None if ids is None else list(ids), scope=scope, shared=shared)


def _search_body(body: dict[str, Any]) -> dict[str, Any]:
    """Turns the arguments of a search into its JSON."""
    if "vector" in body:
        body["vector"] = packed(body["vector"])
    if "vector" in body.get("include", ()):
        body["vector_encoding"] = "base64"
    if isinstance(body.get("collapse"), str):
        body["collapse"] = {"by": body["collapse"]}
    if after := body.get("after"):
        place = {"sort": after.sort} if "sort" in body else {"score_bits": after.score_bits}
        body["after"] = place | given(collection=after.collection, id=after.id)
        body.setdefault("skip_hidden", True)
        if after._fingerprint and "snapshot" in body:
            body["fingerprint"] = after._fingerprint
    return body
