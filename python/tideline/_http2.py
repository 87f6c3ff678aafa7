"""HTTP/2 for a client that threads share."""

import asyncio
import threading
from collections import Counter
from collections.abc import Coroutine
from contextlib import aclosing
from functools import partial
from queue import SimpleQueue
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
        self._sharers: Counter[httpx.AsyncClient] = Counter()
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
        return self._run(self._send_alone(request) if is_large else self._send_shared(request))

    async def _send_shared(self, request: httpx.Request) -> httpx.Response:
        """After a timeout the connection may be dead, so it is left to the requests that are on it."""
        client = self._http
        self._sharers[client] += 1
        try:
            return await _send(client, request)
        except httpx.TimeoutException:
            if client is self._http:
                self._http = self._new_client()
            raise
        finally:
            self._sharers[client] -= 1
            if client is not self._http and not self._sharers[client]:
                del self._sharers[client]
                await client.aclose()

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
        self._run(self._end_all())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    async def _end_all(self) -> None:
        """The thread of an interrupted upload may still wait for its request, and would outlast the loop."""
        requests = asyncio.all_tasks() - {asyncio.current_task()}
        for request in requests:
            request.cancel()
        await asyncio.gather(*requests, return_exceptions=True)
        for client in [self._http, *self._free]:
            await client.aclose()

    def _run(self, work: Coroutine[Any, Any, T]) -> T:
        """Ctrl-C can leave the lock of a future taken, and so stop the loop. This queue has no such lock."""
        begun: list[asyncio.Task[T]] = []
        ended: SimpleQueue[asyncio.Task[T]] = SimpleQueue()

        def begin() -> None:
            begun.append(asyncio.create_task(work))
            begun[0].add_done_callback(ended.put)

        try:
            self._loop.call_soon_threadsafe(begin)
            task = ended.get()
        except BaseException:
            # After Ctrl-C, the request would otherwise go on.
            self._loop.call_soon_threadsafe(lambda: begun and begun[0].cancel())
            raise
        if task.cancelled():
            raise RuntimeError("the client has been closed")
        return task.result()


async def _send(client: httpx.AsyncClient, request: httpx.Request) -> httpx.Response:
    """httpx times only the request that reads from the connection, and not those that wait behind it."""
    limits, now = request.extensions["timeout"], asyncio.get_running_loop().time

    async def note_progress(step: str, _: object = None) -> None:
        if step in ("http2.send_request_body.complete", "chunk") and not silence.expired():
            silence.reschedule(now() + limits["read"])

    request.extensions["trace"] = note_progress
    chunks = []
    try:
        async with asyncio.timeout(limits["connect"] + limits["write"]) as silence:
            async with aclosing(await client.send(request, stream=True)) as response:
                async for chunk in response.aiter_bytes():
                    chunks.append(chunk)
                    await note_progress("chunk")
    except TimeoutError as fault:
        raise httpx.ReadTimeout("timed out", request=request) from fault
    # The chunks have been decoded already.
    response.headers.pop("content-encoding", None)
    return httpx.Response(response.status_code, headers=response.headers, content=b"".join(chunks))
