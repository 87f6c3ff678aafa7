"""HTTP/2 for a client that threads share."""

import asyncio
import threading
from collections import Counter
from collections.abc import Coroutine, Mapping
from contextlib import aclosing
from functools import partial
from queue import SimpleQueue
from typing import Any, TypeVar

import httpx

T = TypeVar("T")

#: A body up to this size fits the least window of HTTP/2, and so never waits for a larger one.
LARGEST_SHARING_BODY = 32 << 10
#: A request with this extension gets a connection of its own, on which its answer outlasts a GOAWAY.
ONE_TRY = "tideline.one_try"
FRAME_HEAD_BYTES = 9
GOAWAY = 7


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
        self._caller = threading.local()
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, name="tideline-http2", daemon=True)
        self._thread.start()

    def request(
        self,
        method: str,
        url: str,
        *,
        headers: httpx.Headers,
        content: bytes | None,
        timeout: httpx.Timeout,
        extensions: Mapping[str, Any],
    ) -> httpx.Response:
        # It is installed only with the extra `http2`.
        import h2.exceptions

        if self._loop.is_closed():
            raise RuntimeError("the client has been closed")
        request = self._http.build_request(method, url, headers=headers, content=content, timeout=timeout)
        # A proxy that has ended one shared connection before its answer may end the next one too.
        if vars(self._caller).pop("was_cut_off", False) or extensions.get(ONE_TRY):
            return self._run(self._send_on_new_connection(request))
        is_large = len(content or b"") > LARGEST_SHARING_BODY
        try:
            return self._run(self._send_alone(request) if is_large else self._send_shared(request))
        # httpx lets this library's error through if another request has read the connection's end.
        except (httpx.ProtocolError, h2.exceptions.ProtocolError) as fault:
            self._caller.was_cut_off = True
            raise httpx.RemoteProtocolError(str(fault), request=request) from fault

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

    async def _send_on_new_connection(self, request: httpx.Request) -> httpx.Response:
        async def note_step(step: str, details: Mapping[str, Any]) -> None:
            if _has_connected(request, step):
                _mind_goaways(details["return_value"], hides=True)

        request.extensions["trace"] = note_step
        async with self._new_client() as client:
            return await client.send(request)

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


def _has_connected(request: httpx.Request, step: str) -> bool:
    last = "start_tls" if request.url.scheme == "https" else "connect_tcp"
    return step == f"connection.{last}.complete"


def _mind_goaways(stream: Any, hides: bool) -> None:
    """A proxy may send that frame before its last answer, and httpx reads nothing after it.

    A connection for one request loses nothing by hiding it: if no answer is to come, the proxy closes it.
    A shared one ends with it. If httpx read more in the same piece, only one request would learn of the end.
    """
    read, unread = stream.read, bytearray()

    async def read_frames(max_bytes: int, timeout: float | None = None) -> bytes:
        frames = bytearray()
        while not frames and (chunk := await read(max_bytes, timeout)):
            unread.extend(chunk)
            while len(unread) >= (length := FRAME_HEAD_BYTES + int.from_bytes(unread[:3])):
                if unread[3] != GOAWAY:
                    frames.extend(unread[:length])
                elif not hides:
                    return bytes(frames + unread[:length])
                del unread[:length]
        return bytes(frames)

    stream.read = read_frames


async def _send(client: httpx.AsyncClient, request: httpx.Request) -> httpx.Response:
    """httpx times only the request that reads from the connection, and not those that wait behind it."""
    limits, now = request.extensions["timeout"], asyncio.get_running_loop().time

    async def note_progress(step: str, details: Mapping[str, Any]) -> None:
        if _has_connected(request, step):
            _mind_goaways(details["return_value"], hides=False)
        if step in ("http2.send_request_body.complete", "chunk") and not silence.expired():
            silence.reschedule(now() + limits["read"])

    request.extensions["trace"] = note_progress
    chunks = []
    try:
        async with asyncio.timeout(limits["connect"] + limits["write"]) as silence:
            async with aclosing(await client.send(request, stream=True)) as response:
                async for chunk in response.aiter_bytes():
                    chunks.append(chunk)
                    await note_progress("chunk", {})
    except TimeoutError as fault:
        raise httpx.ReadTimeout("timed out", request=request) from fault
    # The chunks have been decoded already.
    response.headers.pop("content-encoding", None)
    return httpx.Response(response.status_code, headers=response.headers, content=b"".join(chunks))
