"""HTTP/1.1 for a client that threads share."""

import ssl
from collections import deque
from contextlib import nullcontext

import httpx


class Http1Transport(httpx.BaseTransport):
    """Lends each request a pool of connections that no other thread uses meanwhile.

    If threads share one of httpx's pools, one may close a connection that another has just been given.
    That request then fails, or goes on with a file descriptor that has since become another connection's.
    """

    def __init__(self, trust: ssl.SSLContext) -> None:
        self._trust = trust
        self._free: deque[httpx.HTTPTransport] = deque()

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        try:
            pool = self._free.pop()
        except IndexError:
            pool = httpx.HTTPTransport(verify=self._trust, trust_env=False)
            # If Ctrl-C comes just as this needless lock is taken, the pool's own clean-up hangs on it.
            pool._pool._optional_thread_lock = nullcontext()  # type: ignore[assignment]
        try:
            response = pool.handle_request(request)
            response.read()
        except BaseException:
            # An interrupt may have left a connection in any state.
            pool.close()
            raise
        self._free.append(pool)
        return response

    def close(self) -> None:
        for pool in self._free.copy():
            pool.close()
