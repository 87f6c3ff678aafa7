"""All that differs between the blocking client and the asynchronous one: how they wait.

Every call is written once, as a coroutine that waits only through an `Io`. `BlockingIo` blocks its thread
and never suspends, so `finish` can run such a coroutine to its end without an event loop.
"""

import copy
import os
import ssl
import threading
import time
from collections.abc import Awaitable, Coroutine, Mapping
from concurrent.futures import CancelledError, Future
from contextlib import suppress
from contextvars import ContextVar
from http.cookiejar import CookieJar
from typing import Any, Protocol, TypeVar, cast

import anyio
import httpx

from ._http1 import Http1Transport
from ._http2 import ONE_TRY, Http2Client
from .errors import NoAnswer, NotSent

T = TypeVar("T")
Outcome = TypeVar("Outcome", covariant=True)

CONNECT_TIMEOUT_S = 3.0

#: In the thread of a task, it says whether that has been cancelled.
_cancelled: ContextVar[threading.Event] = ContextVar("cancelled")


class Task(Awaitable[Outcome], Protocol[Outcome]):
    """Work that goes on in the background."""

    def cancel(self) -> object: ...


class Io(Protocol):
    async def request(
        self, method: str, url: str, headers: Mapping[str, str], content: bytes | None, timeout_s: float
    ) -> tuple[int, Mapping[str, str], bytes]:
        """Returns the status, the headers and the body, or raises `NotSent` or `NoAnswer`."""

    async def for_one_try(self, node: str) -> "Io":
        """The surest way to this node, for a change that can't be sent again."""

    async def sleep(self, seconds: float) -> None: ...

    def start(self, work: Coroutine[Any, Any, T]) -> Task[T]: ...

    async def close(self) -> None: ...


class _NoCookies(CookieJar):
    def extract_cookies(self, response: object, request: object) -> None:
        """Nodes set none, and Ctrl-C could leave the jar locked against all other threads."""


class BlockingIo:
    def __init__(self, trust: ssl.SSLContext, *, http2: bool) -> None:
        self._trust, self._uses_http2 = trust, http2
        self._pools = {os.getpid(): self._new_pool()}
        self._plain = BlockingIo(trust, http2=False) if http2 else None
        self._extensions: dict[str, bool] = {}

    def _new_pool(self) -> Http2Client | httpx.Client:
        if self._uses_http2:
            return Http2Client(verify=self._trust, trust_env=False)
        return httpx.Client(transport=Http1Transport(self._trust), cookies=_NoCookies(), trust_env=False)

    @property
    def _http(self) -> Http2Client | httpx.Client:
        """This process's connections. On those that it got by a fork, it would read other processes' answers.

        They are left open, since closing them could end them for the parent too.
        """
        pid = os.getpid()
        return self._pools.get(pid) or self._pools.setdefault(pid, self._new_pool())

    async def request(
        self, method: str, url: str, headers: Mapping[str, str], content: bytes | None, timeout_s: float
    ) -> tuple[int, Mapping[str, str], bytes]:
        if (cancelled := _cancelled.get(None)) and cancelled.is_set():
            raise CancelledError
        timeout = httpx.Timeout(timeout_s, connect=CONNECT_TIMEOUT_S)
        encoded = httpx.Headers(headers, encoding="utf-8")
        try:
            response = self._http.request(
                method, url, headers=encoded, content=content, timeout=timeout, extensions=self._extensions
            )
        except (httpx.ConnectError, httpx.ConnectTimeout, httpx.PoolTimeout) as fault:
            raise NotSent(f"can't reach {url}: {fault}") from fault
        # With HTTP/2 over TLS, httpx lets the errors of the layers beneath it through.
        except (httpx.RequestError, ssl.SSLError, anyio.EndOfStream, anyio.BrokenResourceError) as fault:
            raise NoAnswer(f"no answer from {url}: {fault!r}") from fault
        return response.status_code, response.headers, response.content

    async def for_one_try(self, node: str) -> "BlockingIo":
        """A shared connection of HTTP/2 loses answers if a proxy ends it. Some speak nothing else."""
        if not self._plain:
            return self
        with suppress(NotSent, NoAnswer):
            await self._plain.request("GET", f"{node}/livez", {}, None, CONNECT_TIMEOUT_S)
            return self._plain
        view = copy.copy(self)
        view._extensions = {ONE_TRY: True}
        return view

    async def sleep(self, seconds: float) -> None:
        time.sleep(seconds)

    def start(self, work: Coroutine[Any, Any, T]) -> Task[T]:
        return _ThreadTask(work)

    async def close(self) -> None:
        self._http.close()
        if self._plain:
            await self._plain.close()


class _ThreadTask(Task[T]):
    def __init__(self, work: Coroutine[Any, Any, T]) -> None:
        self._cancelled = threading.Event()
        self._future: Future[T] = Future()
        try:
            # An executor would refuse work once the main thread has ended.
            threading.Thread(target=self._run, args=(work,), name="tideline_task").start()
        except BaseException:
            self.cancel()
            raise

    def _run(self, work: Coroutine[Any, Any, T]) -> None:
        _cancelled.set(self._cancelled)
        try:
            self._future.set_result(finish(work))
        except BaseException as failure:
            self._future.set_exception(failure)

    def __await__(self) -> Any:
        yield from ()
        return self._future.result()

    def cancel(self) -> None:
        """A request that is under way goes on, but no other follows it."""
        self._cancelled.set()


def finish(work: Awaitable[T]) -> T:
    """The result of work that waits only through a `BlockingIo`."""
    try:
        next(work.__await__())
    except StopIteration as end:
        return cast(T, end.value)
    raise AssertionError("a call of the blocking client waited for an event loop")
