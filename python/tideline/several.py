"""Searching several collections as one."""

from collections.abc import Mapping, Sequence
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ._paths import path_of
from ._transport import Transport, given
from .collection import AsyncCollection, Searchable
from .results import Answer


class AsyncSeveral(Searchable):
    """Made by `AsyncClient.several`."""

    def __init__(self, transport: Transport, names: Sequence[str], open_only: bool) -> None:
        self._transport = transport
        self._choice = given(collections=[names] if isinstance(names, str) else list(names))
        self._choice |= given(open_only=open_only or None)

    async def _search(self, body: dict[str, Any]) -> Answer:
        reply = await self._transport.read("POST", path_of("search"), self._choice | body)
        return Answer.from_json(reply, partial(describe_all, self._transport, reply["collections"]))

    def _as_searched(self, answer: Answer) -> Searchable:
        return AsyncSeveral(self._transport, answer.collections, open_only=False)

    async def _embed(self, sentence: str) -> NDArray[np.float32]:
        """A search by a vector is refused unless all the collections have one model, so any can be asked.

        Only a search by the sentence shows that the endpoint still serves that model for each of them.
        """
        first = (await self.search(sentence=sentence, filter={"or": []}, k=1)).collections[0]
        return await AsyncCollection(self._transport, first)._embed(sentence)


def describe_all(transport: Transport, names: Sequence[str]) -> Mapping[str, Any]:
    """The settings of the first collection, with the attributes of all."""
    wanted = set(names)
    found = [
        it for it in transport.get_blocking(path_of("collections"))["collections"] if it["name"] in wanted
    ]
    attributes = {name: kind for it in reversed(found) for name, kind in it["attributes"].items()}
    return {**next(iter(found), {}), "attributes": attributes}
