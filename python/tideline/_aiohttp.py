"""The connections of the asynchronous client. See journal/python-from-many-tasks.md for why it is aiohttp."""

import asyncio
import io
import ssl
from collections.abc import Coroutine, Iterator, Mapping
from contextlib import contextmanager
from typing import Any, TypeVar

import aiohttp
import yarl

from ._io import CONNECT_TIMEOUT_S, Task
from .errors import NoAnswer, NotSent

T = TypeVar("T")

#: aiohttp wants a larger body as a stream, so that other tasks run while it is sent.
LARGEST_PLAIN_BODY = 1 << 20
#: Further calls wait for a connection. This leaves a quarter of the usual limit on open files.
MOST_CONNECTIONS = 768


@contextmanager
def _own_errors(url: object) -> Iterator[None]:
    try:
        yield
    except (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError) as fault:
        raise NotSent(f"can't reach {url}: {fault}") from fault
    except (aiohttp.ClientError, TimeoutError) as fault:
        raise NoAnswer(f"no answer from {url}: {type(fault).__name__} {fault}") from fault


async def _send_once(
    request: aiohttp.ClientRequest, send: aiohttp.ClientHandlerType
) -> aiohttp.ClientResponse:
    """aiohttp sends a PUT or DELETE again after some of its own errors, so it must see none of them."""
    with _own_errors(request.url):
        return await send(request)


class AsyncIo:
    def __init__(self, trust: ssl.SSLContext) -> None:
        self._trust = trust
        self._sessions: dict[asyncio.AbstractEventLoop, aiohttp.ClientSession] = {}

    @property
    def _session(self) -> aiohttp.ClientSession:
        """Connections belong to one event loop, and a fork or another `asyncio.run` has its own."""
        loop = asyncio.get_running_loop()
        if loop not in self._sessions:
            for other in list(self._sessions):
                if other.is_closed():
                    self._sessions.pop(other, None)
            self._sessions[loop] = self._new_session()
        return self._sessions[loop]

    def _new_session(self) -> aiohttp.ClientSession:
        connector = aiohttp.TCPConnector(ssl=self._trust, limit=MOST_CONNECTIONS)
        jar = aiohttp.DummyCookieJar()
        return aiohttp.ClientSession(connector=connector, cookie_jar=jar, middlewares=[_send_once])

    async def request(
        self, method: str, url: str, headers: Mapping[str, str], content: bytes | None, timeout_s: float
    ) -> tuple[int, Mapping[str, str], bytes]:
        timeout = aiohttp.ClientTimeout(total=timeout_s, sock_connect=CONNECT_TIMEOUT_S)
        # The path is escaped already. Normalised again, a name in it could become another.
        address = yarl.URL(url, encoded=True)
        body = io.BytesIO(content) if content and len(content) > LARGEST_PLAIN_BODY else content
        with _own_errors(url):
            async with self._session.request(
                method, address, headers=headers, data=body, timeout=timeout, allow_redirects=False
            ) as response:
                return response.status, response.headers, await response.read()

    async def for_one_try(self, node: str) -> "AsyncIo":
        return self

    async def sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    def start(self, work: Coroutine[Any, Any, T]) -> Task[T]:
        return asyncio.create_task(work)

    async def close(self) -> None:
        await self._session.close()
