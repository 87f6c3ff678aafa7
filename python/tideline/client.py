"""The client of a cluster. `blocking.py` offers the same calls without `await`."""

import copy
import os
from collections.abc import Mapping, Sequence
from datetime import datetime
from functools import partial
from typing import Any, Literal, Self

from ._paths import named, path_of, query_of
from ._transport import Transport, given
from .collection import AsyncCollection, AttributeKind
from .reports import Explanation, TermReport
from .results import Answer, Receipt
from .several import AsyncSeveral, describe_all


class Calls:
    """The calls of both clients."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport

    def as_user(self, user: str | None = None, *, key: str | None = None) -> Self:
        """The same client for another user, and perhaps with her own key.

        It shares this one's connections, so it is cheap enough to make for each call. Closing it closes both.
        """
        view = copy.copy(self)
        view._transport = self._transport.as_user(user, key)
        return view

    def as_group(self, group: str) -> Self:
        """The same client and connections, acting as just one of the groups in its token."""
        view = copy.copy(self)
        view._transport = self._transport.as_group(group)
        return view

    async def whoami(self) -> dict[str, Any]:
        """The name of the key or the person, and what they may do."""
        return dict(await self._transport.read("GET", path_of("whoami")))

    async def set_grant(
        self,
        group: str,
        *,
        role: Literal["read", "review", "write", "admin"],
        collections: Sequence[str] | None = None,
        scopes: Sequence[str | int | bool] | None = None,
        filter: Mapping[str, Any] | None = None,
        may_patch: Sequence[str] | None = None,
        weight: int | None = None,
        expires_at: datetime | str | None = None,
        receives_from: Sequence[str] | None = None,
    ) -> None:
        """Sets what one of the identity provider's groups may do, in place of its earlier grant.

        `receives_from` names the groups whose patches are meant to bring documents into `filter`.

        Never sent twice: the second might undo another admin's change.
        """
        body = given(role=role, collections=collections, scopes=scopes, filter=filter, may_patch=may_patch)
        body |= given(weight=weight, expires_at=expires_at, receives_from=receives_from)
        await self._transport.perform("PUT", named("group", "grants", group), body)

    async def revoke_grant(self, group: str) -> None:
        """Never sent twice: the second might revoke a new grant."""
        await self._transport.perform("DELETE", named("group", "grants", group))

    async def grants(self) -> list[dict[str, Any]]:
        return list((await self._transport.read("GET", path_of("grants")))["grants"])

    async def create_collection(
        self,
        name: str,
        *,
        dimensions: int | None = None,
        metric: Literal["dot", "cosine"] = "cosine",
        shards: int | None = None,
        replicas: int | None = None,
        attributes: Mapping[str, AttributeKind] | None = None,
        cluster_by: str | None = None,
        model: str | None = None,
        token_rule: Literal[1, 2, 3] | None = None,
    ) -> AsyncCollection:
        """Also succeeds if the collection exists with these settings. Other settings raise `Conflict`.

        Token rule 3, the default, folds accents and the variants of letters. Rule 2 folds only accents.
        """
        schema = given(dimensions=dimensions, metric=metric, attributes=attributes, cluster_by=cluster_by)
        body = schema | given(model=model, token_rule=token_rule, shards=shards, replicas=replicas)
        await self._transport.change("PUT", path_of("collections", name), body, repeatable=True)
        return self.collection(name)

    def collection(self, name: str) -> AsyncCollection:
        """Opens a collection. This sends no request, so it doesn't check that the collection exists."""
        return AsyncCollection(self._transport, name)

    def several(self, names: Sequence[str], *, open_only: bool = False) -> AsyncSeveral:
        """Collections to be searched as one. A final `*` stands for all with that beginning.

        With `open_only`, closed ones don't make a search fail. Its answer then lists them as `left_out`.
        """
        return AsyncSeveral(self._transport, names, open_only)

    async def collections(self) -> list[dict[str, Any]]:
        return list((await self._transport.read("GET", path_of("collections")))["collections"])

    async def drop_collection(self, name: str, *, keep_purged_in_archives: bool = False) -> None:
        """Never sent twice: the second might drop a new collection of the same name.

        It is a `Conflict` if no backup has followed the last purge, unless `keep_purged_in_archives`.
        """
        query = query_of(keep_purged_in_archives="true") if keep_purged_in_archives else ""
        await self._transport.perform("DELETE", path_of("collections", name) + query)

    async def rerun(self, receipt: Receipt, *, timeout_ms: int | None = None) -> Answer:
        """The answer that came with `receipt`, computed again and checked against it."""
        if "kind" in receipt:
            raise TypeError("this is the receipt of a report, which `rerun_report` takes")
        reply = await self._rerun(receipt, timeout_ms)
        if "collections" in receipt:
            return Answer.from_json(reply, partial(describe_all, self._transport, receipt["collections"]))
        return Answer.from_json(reply, self.collection(receipt["collection"])._describe_blocking)

    async def rerun_report(
        self, receipt: Receipt, *, timeout_ms: int | None = None
    ) -> Explanation | TermReport:
        """The same for the receipt of `Collection.explain` or `Collection.terms`."""
        if "kind" not in receipt:
            raise TypeError("this is the receipt of a search, which `rerun` takes")
        body = await self._rerun(receipt, timeout_ms)
        return Explanation.from_json(body) if receipt["kind"] == "explain" else TermReport.from_json(body)

    async def _rerun(self, receipt: Receipt, timeout_ms: int | None) -> Any:
        return await self._transport.read(
            "POST", path_of("rerun"), given(receipt=receipt, timeout_ms=timeout_ms)
        )

    async def cancel(self, request_id: str) -> None:
        """Ends the search of that name with `Incomplete`. Raises `NotFound` if none is running."""
        await self._transport.read("DELETE", named("request_id", "searches", request_id))

    async def cluster(self) -> dict[str, Any]:
        return dict(await self._transport.read("GET", path_of("cluster")))

    async def usage(self) -> dict[str, dict[str, Any]]:
        """The traffic, latency, memory and disk of each node that answers, by its name."""
        return dict((await self._transport.read("GET", path_of("cluster", "usage")))["nodes"])

    async def close(self) -> None:
        await self._transport.io.close()


class AsyncClient(Calls):
    """A `Client` whose calls are awaited. It needs the extra `async`. The tasks of one loop may share it."""

    def __init__(
        self,
        urls: str | Sequence[str] | None = None,
        *,
        key: str | None = None,
        user: str | None = None,
        ca: str | os.PathLike[str] | None = None,
        timeout_s: float = 40,
        retry_for_s: float = 120,
    ) -> None:
        try:
            from ._aiohttp import AsyncIo
        except ModuleNotFoundError as missing:
            raise ImportError("AsyncClient needs aiohttp: install `tideline-search[async]`") from missing
        super().__init__(Transport(AsyncIo, urls, key, user, ca, timeout_s, retry_for_s))

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()
