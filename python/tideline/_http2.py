"""HTTP/2 for a client that threads share."""

import asyncio
import threading
from collections.abc import Coroutine
from functools import partial
from typing import Any, TypeVar

import httpx

T = TypeVar("T")

#: A body up to this size fits the least window of HTTP/2, and so never waits for a larger one.
LARGEST_SHARING_BODY = 32 << 10


class Http2Client:
    """The part of `httpx.Client` that we use.

    That class breaks an HTTP/2 connection when several threads use it at once. So here every request
    runs on one event loop, in a thread of its own, and its caller waits for it.
    """

    def __init__(self, **options: Any) -> None:
        # Without TLS there is no handshake to choose in, so httpx uses HTTP/2 only if it has no choice.
        self._new_client = partial(httpx.AsyncClient, http1=False, http2=True, **options)
        self._http = self._new_client()
        self._free: list[httpx.AsyncClient] = []
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, name="tideline-http2", daemon=True)
        self._thread.start()

    def request(
        self, method: str, url: str, *, headers: httpx.Headers, content: bytes | None, timeout: httpx.Timeout
    ) -> httpx.Response:
        if self._loop.is_closed():
            raise RuntimeError("the client has been closed")
        request = self._http.build_request(method, url, headers=headers, content=content, timeout=timeout)
        is_large = len(content or b"") > LARGEST_SHARING_BODY
        return self._run(self._send_alone(request) if is_large else self._http.send(request))

    async def _send_alone(self, request: httpx.Request) -> httpx.Response:
        """On a shared connection, another request may read this one's window update and not wake it."""
        client = self._free.pop() if self._free else self._new_client()
        try:
            return await client.send(request)
        finally:
            self._free.append(client)

    def close(self) -> None:
        if self._loop.is_closed():
            return
        for client in [self._http, *self._free]:
            self._run(client.aclose())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    def _run(self, work: Coroutine[Any, Any, T]) -> T:
        future = asyncio.run_coroutine_threadsafe(work, self._loop)
        try:
            return future.result()
        finally:
            # After Ctrl-C, the request would otherwise go on.
            future.cancel()
