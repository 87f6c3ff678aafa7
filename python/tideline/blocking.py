"""The blocking client. Each of its calls is the asynchronous client's, run to its end by `_io.finish`."""

import copy
import os
from collections.abc import Awaitable, Callable, Sequence
from functools import partial, wraps
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from ._io import BlockingIo, finish
from ._transport import Transport
from .client import Calls
from .collection import AsyncCollection
from .ranking import Ranking
from .several import AsyncSeveral

P = ParamSpec("P")
T = TypeVar("T")
U = TypeVar("U")


def blocking(call: Callable[Concatenate[Any, P], Awaitable[T]]) -> Callable[Concatenate[Any, P], T]:
    """A method that makes this call of its object's `_inner`. It has the same parameters and description."""
    return blocking_into(lambda result: result, call)


def blocking_into(
    wrap: Callable[[T], U], call: Callable[Concatenate[Any, P], Awaitable[T]]
) -> Callable[Concatenate[Any, P], U]:
    """The same for a call whose result has a blocking form too."""

    @wraps(call)
    def method(self: Any, /, *arguments: P.args, **options: P.kwargs) -> U:
        return wrap(finish(call(self._inner, *arguments, **options)))

    return method


class Collection:
    """Made by `Client.collection` or `Client.create_collection`."""

    def __init__(self, inner: AsyncCollection) -> None:
        self._inner = inner
        self.name = inner.name

    def as_user(self, user: str | None = None, *, key: str | None = None) -> "Collection":
        """The same collection for another user, as with `Client.as_user`."""
        return Collection(self._inner.as_user(user, key=key))

    describe = blocking(AsyncCollection.describe)
    add_attributes = blocking(AsyncCollection.add_attributes)
    raise_replicas = blocking(AsyncCollection.raise_replicas)
    split = blocking(AsyncCollection.split)
    cancel_split = blocking(AsyncCollection.cancel_split)
    close_into = blocking(AsyncCollection.close_into)
    open = blocking(AsyncCollection.open)
    promote = blocking(AsyncCollection.promote)
    write = blocking(AsyncCollection.write)
    patch = blocking(AsyncCollection.patch)
    purge = blocking(AsyncCollection.purge)
    preview_purge = blocking(AsyncCollection.preview_purge)
    upload = blocking(AsyncCollection.upload)
    embed = blocking(AsyncCollection.embed)
    search = blocking(AsyncCollection.search)
    search_all = blocking(AsyncCollection.search_all)
    ranking = blocking_into(Ranking, AsyncCollection.ranking)
    explain = blocking(AsyncCollection.explain)
    terms = blocking(AsyncCollection.terms)
    document = blocking(AsyncCollection.document)
    history = blocking(AsyncCollection.history)
    place_hold = blocking(AsyncCollection.place_hold)
    release_hold = blocking(AsyncCollection.release_hold)


class Several:
    """Made by `Client.several`."""

    def __init__(self, inner: AsyncSeveral) -> None:
        self._inner = inner

    search = blocking(AsyncSeveral.search)
    ranking = blocking_into(Ranking, AsyncSeveral.ranking)


class Client:
    """Talks to one of `urls`, and moves on to the next when that one fails. Threads may share it.

    `urls`, `key`, `user` and `ca` default to TIDELINE_URL, TIDELINE_KEY, TIDELINE_USER and TIDELINE_CA.
    `key` is an API key, or a token from the identity provider.
    `user` names the person behind a shared key, for the audit log and for fair shares. `ca` is the file of
    the only authority to trust for HTTPS. A node that is silent for `timeout_s` has failed. A request
    that may yet succeed is tried on every node, and then again for `retry_for_s`. With `http2`, which
    needs the extra of that name, all threads share one connection to each node.
    """

    def __init__(
        self,
        urls: str | Sequence[str] | None = None,
        *,
        key: str | None = None,
        user: str | None = None,
        ca: str | os.PathLike[str] | None = None,
        timeout_s: float = 40,
        retry_for_s: float = 120,
        # Gains: a burst opens no new connections; that wasn't measured for this client, and in steady use the
        # load generator gained nothing. Off because a small search takes 3.1 to 3.2 ms of the client's CPU
        # instead of 2.5 to 2.6, and a proxy may not speak it. Turn it on if hundreds of threads search at
        # once over HTTPS. See journal/http2.md.
        http2: bool = False,
    ) -> None:
        new_io = partial(BlockingIo, http2=http2)
        self._inner = Calls(Transport(new_io, urls, key, user, ca, timeout_s, retry_for_s))

    def as_user(self, user: str | None = None, *, key: str | None = None) -> Self:
        """The same client and connections for another user, and perhaps with her own key."""
        view = copy.copy(self)
        view._inner = self._inner.as_user(user, key=key)
        return view

    def as_group(self, group: str) -> Self:
        """The same client and connections, acting as just one of the groups in its token."""
        view = copy.copy(self)
        view._inner = self._inner.as_group(group)
        return view

    def collection(self, name: str) -> Collection:
        """Opens a collection. This sends no request, so it doesn't check that the collection exists."""
        return Collection(self._inner.collection(name))

    def several(self, names: Sequence[str], *, open_only: bool = False) -> Several:
        """Collections to be searched as one, as with `AsyncClient.several`."""
        return Several(self._inner.several(names, open_only=open_only))

    create_collection = blocking_into(Collection, Calls.create_collection)
    collections = blocking(Calls.collections)
    drop_collection = blocking(Calls.drop_collection)
    rerun = blocking(Calls.rerun)
    rerun_report = blocking(Calls.rerun_report)
    whoami = blocking(Calls.whoami)
    set_grant = blocking(Calls.set_grant)
    revoke_grant = blocking(Calls.revoke_grant)
    grants = blocking(Calls.grants)
    cancel = blocking(Calls.cancel)
    cluster = blocking(Calls.cluster)
    usage = blocking(Calls.usage)
    close = blocking(Calls.close)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
