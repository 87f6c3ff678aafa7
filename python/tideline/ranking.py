"""Every match of a search, read page by page from one snapshot."""

from __future__ import annotations

import json
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from dataclasses import replace
from typing import Any

from ._io import finish
from .errors import Incomplete, TooLarge
from .results import Answer, Hit, Hits


class Pager:
    """Fetches the pages of one search, and makes them smaller if a node finds one too large."""

    def __init__(self, search: Callable[..., Awaitable[Answer]], page_size: int) -> None:
        self.search, self._page_size = search, page_size

    async def page(self, **where: Any) -> Answer:
        while True:
            try:
                return await self.search(k=self._page_size, **where)
            except TooLarge:
                if self._page_size == 1:
                    raise
                self._page_size //= 2


class AsyncRanking:
    """A `Ranking` for `async for`."""

    def __init__(self, pager: Pager, first: Answer) -> None:
        assert first.count is not None
        self._pager, self._first = pager, first
        self._is_collapsed = "collapse" in json.loads(first.receipt["request"])
        self.snapshot: int = first.snapshot
        self.count: int = first.count
        self.cut_by_window: int | None = first.cut_by_window

    def __bool__(self) -> bool:
        return self.count > 0

    def __aiter__(self) -> AsyncIterator[Hit]:
        return (hit async for page in self.pages() for hit in page)

    async def pages(self) -> AsyncIterator[Answer]:
        """The pages in order, each with a receipt of its own."""
        page = self._first
        seen = len(page.hits)
        # Documents may be hidden from the caller between two pages. The count then no longer holds.
        may_lack_some = False
        # The caller gets lists of its own, since these say where the next page begins.
        yield replace(page, hits=list(page.hits))
        while page.hits and seen < self.count:
            page = await self._pager.page(snapshot=self.snapshot, after=page.hits[-1])
            may_lack_some |= "hidden" in page.receipt
            if (self._is_collapsed or may_lack_some) and not page.hits:
                return
            seen += len(page.hits)
            yield replace(page, hits=list(page.hits))
        if seen != self.count:
            raise Incomplete(f"the pages hold {seen} hits, but snapshot {self.snapshot} has {self.count}")


class Ranking(Hits):
    """Every match at one snapshot, fetched page by page. Iterating gives all `count` of them, or raises.

    With `collapse` it gives the first of each group. `count` still counts documents, so it has no `len`.
    A caller with a filter or scopes does not get those that are hidden from it while it reads.
    """

    def __init__(self, inner: AsyncRanking) -> None:
        self._inner = inner
        self._describe = inner._first._describe
        self.snapshot, self.count, self.cut_by_window = inner.snapshot, inner.count, inner.cut_by_window

    def __len__(self) -> int:
        if self._inner._is_collapsed:
            raise TypeError("the number of groups is known only once they have been read")
        return self.count

    def __bool__(self) -> bool:
        return bool(self._inner)

    def __iter__(self) -> Iterator[Hit]:
        return (hit for page in self.pages() for hit in page)

    def pages(self) -> Iterator[Answer]:
        """The pages in order, each with a receipt of its own."""
        pages = self._inner.pages()
        while (page := finish(anext(pages, None))) is not None:
            yield page
