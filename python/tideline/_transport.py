"""Sends a request to one node after another, for as long as that is safe and may help."""

import json
import os
import random
import ssl
import time
from collections.abc import Callable, Mapping, Sequence
from datetime import date
from functools import partial
from typing import Any
from urllib.parse import quote

import httpx
import numpy as np

from ._http2 import Http2Client
from .errors import BY_CODE, Error, Incomplete, NoAnswer, NotSent, OutcomeUnknown

CONNECT_TIMEOUT_S = 3.0
FIRST_PAUSE_S = 0.05
LONGEST_PAUSE_S = 2.0
#: After these, a change may or may not have been made.
UNKNOWN_OUTCOMES = (NoAnswer, OutcomeUnknown)


class Transport:
    def __init__(
        self,
        urls: Sequence[str],
        key: str | None,
        user: str | None,
        ca: str | None,
        timeout_s: float,
        retry_for_s: float,
        *,
        http2: bool,
    ) -> None:
        self._urls = [url.strip().rstrip("/") for url in urls]
        if not self._urls or not all(url.startswith(("http://", "https://")) for url in self._urls):
            raise ValueError(f"expected URLs such as http://host:7700, not {urls}")
        self._current = random.randrange(len(self._urls))
        self._has_connected = False
        self._timeout_s = timeout_s
        self._retry_for_s = retry_for_s
        headers = {"Content-Type": "application/json"} | ({"Authorization": f"Bearer {key}"} if key else {})
        headers |= {"Tideline-User": user} if user else {}
        trust = ssl.create_default_context(cafile=ca)
        kind = Http2Client if http2 else httpx.Client
        self._new_pool: Callable[[], Http2Client | httpx.Client] = partial(
            kind, headers=httpx.Headers(headers, encoding="utf-8"), verify=trust, trust_env=False
        )
        self._pools = {os.getpid(): self._new_pool()}

    @property
    def _http(self) -> Http2Client | httpx.Client:
        """This process's connections. On those that it got by a fork, it would read other processes' answers.

        They are left open, since closing them could end them for the parent too.
        """
        pid = os.getpid()
        return self._pools.get(pid) or self._pools.setdefault(pid, self._new_pool())

    def close(self) -> None:
        self._http.close()

    def read(self, method: str, path: str, body: Mapping[str, Any] | None = None) -> Any:
        """Doesn't retry an `Incomplete` search that has a deadline or may have been cancelled."""
        may_be_stopped = body is not None and ("request_id" in body or "timeout_ms" in body)
        return self._send_with_retries(method, path, body, (Incomplete,) if may_be_stopped else (), [])

    def change(self, method: str, path: str, body: Mapping[str, Any] | None, *, repeatable: bool) -> Any:
        """Raises `OutcomeUnknown` if all attempts fail and any of them may have taken effect."""
        failures: list[Error] = []
        try:
            return self._send_with_retries(
                method, path, body, () if repeatable else UNKNOWN_OUTCOMES, failures
            )
        except Error as last:
            if not any(isinstance(failure, UNKNOWN_OUTCOMES) for failure in failures):
                raise
            unknown = OutcomeUnknown(f"it may have taken effect; the last try said: {last}", last.shards)
            unknown.idempotency_key = (body or {}).get("idempotency_key")
            raise unknown from last

    def _send_with_retries(
        self,
        method: str,
        path: str,
        body: Mapping[str, Any] | None,
        final: tuple[type[Error], ...],
        failures: list[Error],
    ) -> Any:
        content = None if body is None else json.dumps(body, default=_to_json, allow_nan=False).encode()
        timeout_s = self._timeout_s + (body or {}).get("timeout_ms", 0) / 1000
        deadline = time.monotonic() + self._retry_for_s
        pause_s = FIRST_PAUSE_S
        while True:
            node = self._current
            try:
                return self._send(method, self._urls[node] + path, content, timeout_s)
            except Error as failure:
                failures.append(failure)
                if not failure.retryable or isinstance(failure, final):
                    raise
                self._current = (node + 1) % len(self._urls)
                if len(failures) % len(self._urls) != 0:
                    continue
                # If no node has ever answered, a wrong address is more likely than an outage.
                if not self._has_connected or time.monotonic() >= deadline:
                    # Prefer an error that a node sent to a refused connection, which says less.
                    reasons = (it for it in reversed(failures) if not isinstance(it, NotSent))
                    raise next(reasons, failure) from None
            time.sleep(random.uniform(pause_s / 2, pause_s))
            pause_s = min(2 * pause_s, LONGEST_PAUSE_S)

    def _send(self, method: str, url: str, content: bytes | None, timeout_s: float) -> Any:
        timeout = httpx.Timeout(timeout_s, connect=CONNECT_TIMEOUT_S)
        try:
            response = self._http.request(method, url, content=content, timeout=timeout)
        except (httpx.ConnectError, httpx.ConnectTimeout, httpx.PoolTimeout) as fault:
            raise NotSent(f"can't reach {url}: {fault}") from fault
        except httpx.RequestError as fault:
            self._has_connected = True
            raise NoAnswer(f"no answer from {url}: {fault!r}") from fault
        self._has_connected = True
        try:
            answer = response.json()
            if response.status_code == 200:
                return answer
            error = answer["error"]
            raise BY_CODE.get(error["code"], Error)(
                error["message"], error.get("shards", ()), error.get("ids", ())
            )
        except (ValueError, LookupError, TypeError) as fault:
            raise NoAnswer(f"status {response.status_code} from {url}, but not from a node") from fault


def path_of(*segments: str) -> str:
    """Dots are escaped too, or the id `..` would be read as a step up."""
    return "/v1/" + "/".join(quote(segment, safe="").replace(".", "%2E") for segment in segments)


def given(**fields: Any) -> dict[str, Any]:
    """The fields that are not None."""
    return {name: value for name, value in fields.items() if value is not None}


def _to_json(value: object) -> object:
    if isinstance(value, np.generic | np.ndarray):
        return value.tolist()
    if isinstance(value, date):
        # A time without a zone is sent as it is, and refused: to guess its zone could move it to another day.
        return value.isoformat()
    if isinstance(value, Mapping):
        return dict(value)
    raise TypeError(f"{value!r} is not a string, a list, an integer, a date or a boolean")
