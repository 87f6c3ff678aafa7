"""Sends a request to one node after another, for as long as that is safe and may help."""

import copy
import json
import os
import random
import re
import ssl
import threading
import time
import uuid
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from datetime import date
from functools import cache
from itertools import chain
from typing import Any, Self

import numpy as np

from ._io import BlockingIo, Io, finish
from .errors import (
    BY_CODE,
    Conflict,
    Error,
    Incomplete,
    InvalidRequest,
    NoAnswer,
    NotSent,
    OutcomeUnknown,
    TooLarge,
)

DEFAULT_URL = "http://127.0.0.1:7700"
#: It stands for a vector within `encoded`. It never leaves this process, so no text has it.
PLACEHOLDER = uuid.uuid4().hex
GROUP_HEADER = "Tideline-Group"
POSITION_HEADER = "Tideline-Position"
UID_HEADER = "Tideline-Uid"
#: A position in the log, perhaps with the names of that log and of its moment.
PLACE = re.compile(r"[0-9]+(\.\w+)*")
#: A write with a key that is refused as late has had no effect. Only yet another change can refuse it again.
RESENDS_IF_LATE = 3
FIRST_PAUSE_S = 0.05
LONGEST_PAUSE_S = 2.0
#: After these, a change may or may not have been made.
UNKNOWN_OUTCOMES = (NoAnswer, OutcomeUnknown)
#: Any other status from 400 to 499 is a gateway's last word.
PASSING_STATUSES = (408, 429)

_noting = threading.Lock()


def _renew_lock() -> None:
    """A thread that held it does not exist in a forked process."""
    global _noting
    _noting = threading.Lock()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_renew_lock)


class _Late(OutcomeUnknown):
    """A change was refused as late for good. A gateway may have sent it twice, with success at first."""


class _Barred(NoAnswer):
    """A gateway has refused the request, and would do so again."""


class Base64(bytes):
    """A string that needs no escapes in JSON."""


@dataclass
class Nodes:
    """What a client knows of its nodes. The views of all its users share it."""

    urls: list[str]
    current: int
    has_connected: bool = False
    has_answered: bool = False
    #: The highest place in the log that a node has given. Until then it is one from before any change.
    position: str = "0"

    def note_answer(self, sent: str, given: str) -> None:
        """A node gives a place of another log only if that replaces the log of the one that was `sent`."""
        with _noting:
            if _log_of(given) == _log_of(self.position):
                self.position = max(self.position, given, key=_number_of)
            elif _log_of(sent) == _log_of(self.position):
                self.position = given


@dataclass
class Dating:
    """The position with which a request is sent. Only a write with an idempotency key gets a newer one."""

    position: str = "0"
    #: For such a write, whether a try may have taken effect. Only a refusal renews its position from then on.
    is_in_doubt: bool = False
    #: Whether it is any other change, which learns its position before its first try.
    is_for_good: bool = False
    is_learnt: bool = False
    #: Whether a gateway may drop the header.
    is_in_url: bool = False

    def url(self, url: str) -> str:
        number = _number_of(self.position)
        return f"{url}{'&' if '?' in url else '?'}position={number}" if self.is_in_url else url


class Transport:
    def __init__(
        self,
        new_io: Callable[[ssl.SSLContext], Io],
        urls: str | Sequence[str] | None,
        key: str | None,
        user: str | None,
        ca: str | os.PathLike[str] | None,
        timeout_s: float,
        retry_for_s: float,
    ) -> None:
        urls = os.environ.get("TIDELINE_URL", DEFAULT_URL) if urls is None else urls
        urls = [url.strip().rstrip("/") for url in (urls.split(",") if isinstance(urls, str) else urls)]
        if not urls or not all(url.startswith(("http://", "https://")) for url in urls):
            raise ValueError(f"expected URLs such as http://host:7700, not {urls}")
        self._nodes = Nodes(urls, random.randrange(len(urls)))
        self._timeout_s = timeout_s
        self._retry_for_s = retry_for_s
        self._key = os.environ.get("TIDELINE_KEY") if key is None else key
        self._headers = _headers(self._key, os.environ.get("TIDELINE_USER") if user is None else user)
        trust = ssl.create_default_context(cafile=os.environ.get("TIDELINE_CA") if ca is None else ca)
        self.io = io = new_io(trust)
        self._blocking_io = cache(
            lambda: io if isinstance(io, BlockingIo) else BlockingIo(trust, http2=False)
        )

    def as_user(self, user: str | None, key: str | None) -> Self:
        view = copy.copy(self)
        view._key = self._key if key is None else key
        group = given(**{GROUP_HEADER: self._headers.get(GROUP_HEADER)})
        view._headers = _headers(view._key, user) | group
        return view

    def as_group(self, group: str) -> Self:
        view = copy.copy(self)
        view._headers = self._headers | {GROUP_HEADER: _one_line(group)}
        return view

    def keeping_to(self, uid: str) -> Self:
        """Its requests are refused once that collection has been dropped, even if another has its name."""
        view = copy.copy(self)
        view._headers = self._headers | {UID_HEADER: uid}
        return view

    def get_blocking(self, path: str) -> Any:
        """For code that can't await, whichever client it has its data from."""
        view = copy.copy(self)
        view.io = self._blocking_io()
        return finish(view.read("GET", path))

    async def read(self, method: str, path: str, body: Mapping[str, Any] | None = None) -> Any:
        """Doesn't retry an `Incomplete` search that has a deadline or may have been cancelled."""
        may_be_stopped = body is not None and ("request_id" in body or "timeout_ms" in body)
        final = (Incomplete,) if may_be_stopped else ()
        return await self._send_with_retries(method, path, body, Dating(), final, [])

    async def change(
        self,
        method: str,
        path: str,
        body: Mapping[str, Any] | None,
        *,
        repeatable: bool,
        until: Callable[[Any], bool] = lambda _: True,
    ) -> Any:
        """Raises `OutcomeUnknown` if all attempts fail and any of them may have taken effect.

        It is sent again, with the same date, until its answer passes that test.
        """
        failures: list[Error] = []
        final = (_Late,) if repeatable else UNKNOWN_OUTCOMES
        # The change may choose its own `io`.
        view, dating = copy.copy(self), Dating(is_for_good="idempotency_key" not in (body or {}))
        try:
            while not until(
                answer := await view._send_with_retries(method, path, body, dating, final, failures)
            ):
                pass
            return answer
        except Error as last:
            if not any(isinstance(failure, UNKNOWN_OUTCOMES) for failure in failures):
                raise
            unknown = OutcomeUnknown(f"it may have taken effect; the last try said: {last}", last.shards)
            unknown.idempotency_key = (body or {}).get("idempotency_key")
            raise unknown from last

    async def perform(self, method: str, path: str, body: Mapping[str, Any] | None = None) -> None:
        """A change that is never sent twice, and has nothing to return."""
        if await self.change(method, path, body, repeatable=False) != {}:
            raise OutcomeUnknown(f"the answer to {method} {path} is that of another request")

    async def _send_with_retries(
        self,
        method: str,
        path: str,
        body: Mapping[str, Any] | None,
        dating: Dating,
        final: tuple[type[Error], ...],
        failures: list[Error],
    ) -> Any:
        content = None if body is None else encoded(body)
        timeout_s = self._timeout_s + (body or {}).get("timeout_ms", 0) / 1000
        deadline = time.monotonic() + self._retry_for_s
        pause_s, io, is_keyed = FIRST_PAUSE_S, self.io, "idempotency_key" in (body or {})
        while True:
            node = self._nodes.current
            try:
                if is_keyed and self._nodes.position == "0" and not self._nodes.has_answered:
                    # After a lost answer, a write dated 0 could not tell an old drop from a new one.
                    await self._ask_first("HEAD", self._nodes.urls[node] + path.rpartition("/")[0])
                if dating.is_for_good and not dating.is_learnt:
                    self.io = await io.for_one_try(self._nodes.urls[node])
                    await self._learn_position(self._nodes.urls[node], dating)
                return await self._send(method, self._nodes.urls[node] + path, content, timeout_s, dating)
            except Error as failure:
                failures.append(failure)
                dating.is_in_doubt |= isinstance(failure, UNKNOWN_OUTCOMES) and is_keyed
                if failure.retryable:
                    self._nodes.current = (node + 1) % len(self._nodes.urls)
                if not failure.retryable or isinstance(failure, final):
                    raise
                if len(failures) % len(self._nodes.urls) != 0:
                    continue
                # If no node has ever answered, a wrong address is more likely than an outage.
                is_barred = all(isinstance(it, _Barred) for it in failures[-len(self._nodes.urls) :])
                if not self._nodes.has_connected or is_barred or time.monotonic() >= deadline:
                    # Prefer an error that a node sent to a refused connection, which says less.
                    reasons = (it for it in reversed(failures) if not isinstance(it, NotSent))
                    raise next(reasons, failure) from None
            await self.io.sleep(random.uniform(pause_s / 2, pause_s))
            pause_s = min(2 * pause_s, LONGEST_PAUSE_S)

    async def _learn_position(self, node: str, dating: Dating) -> None:
        """A refusal that would not pass is left to the change itself, which will get it too."""
        status, reply = await self._ask_first("GET", f"{node}/v1/position")
        if status == 404:
            # A node of release 0.9.0 has no such route.
            status, _ = await self._ask_first("HEAD", f"{node}/v1/collections")
        if status >= 500:
            failure = _failure(status, node, reply)
            raise (
                NotSent(f"the change was not sent: {failure}")
                if isinstance(failure, UNKNOWN_OUTCOMES)
                else failure
            )
        dating.position, dating.is_learnt = self._nodes.position, True
        with suppress(ValueError, LookupError, TypeError):
            # A gateway may have dropped the header.
            dating.position = max(dating.position, str(int(json.loads(reply)["position"])), key=_number_of)

    async def _ask_first(self, method: str, url: str) -> tuple[int, bytes]:
        try:
            status, reply, _ = await self._exchange(method, url, None, self._timeout_s, Dating())
        except NoAnswer as silence:
            self._nodes.has_connected = True
            raise NotSent(f"the change was not sent: {silence}") from silence
        self._nodes.has_connected = True
        return status, reply

    async def _exchange(
        self, method: str, url: str, content: bytes | None, timeout_s: float, dating: Dating
    ) -> tuple[int, bytes, str | None]:
        """Says which position this client has seen, so that a node can tell if the request is late."""
        for _ in range(1 + RESENDS_IF_LATE):
            if not (dating.is_in_doubt or dating.is_learnt):
                dating.position = self._nodes.position
            dated = self._headers | given(**{POSITION_HEADER: dating.position})
            status, headers, reply = await self.io.request(method, dating.url(url), dated, content, timeout_s)
            self._nodes.has_answered = True
            late = _lateness(reply) if status != 200 else None
            place = headers.get(POSITION_HEADER, "")
            # A gateway may have dropped the header.
            place = place if PLACE.fullmatch(place) else str(late["position"]) if late else dating.position
            self._nodes.note_answer(dating.position, place)
            if late is None:
                break
            if late["code"] == OutcomeUnknown.code or (dating.is_for_good and dating.is_in_url):
                raise _Late(late["message"].partition(". If it is still wanted")[0])
            # A new collection of the same name doesn't know the first try's idempotency key.
            if dating.is_in_doubt and late.get("dropped") is True:
                raise Conflict("the collection may have been dropped since the first try")
            # A gateway may drop the request's header too, so even the same date is worth another try.
            dating.position, dating.is_in_url = dating.position if dating.is_for_good else place, True
        return status, reply, headers.get("tideline-fingerprint")

    async def _send(
        self, method: str, url: str, content: bytes | None, timeout_s: float, dating: Dating
    ) -> Any:
        try:
            status, reply, fingerprint = await self._exchange(method, url, content, timeout_s, dating)
        except NoAnswer:
            self._nodes.has_connected = True
            raise
        self._nodes.has_connected = True
        with suppress(ValueError, TypeError):
            if status == 200:
                answer = json.loads(reply)
                return answer | {"fingerprint": fingerprint} if fingerprint else answer
        raise _failure(status, url, reply)


def _failure(status: int, url: str, reply: bytes) -> Error:
    if 300 <= status < 400:
        return InvalidRequest(f"{url} redirects with status {status}; give a URL that needs no redirect")
    with suppress(ValueError, LookupError, TypeError):
        error = json.loads(reply)["error"]
        # A gateway's errors may have a code and a message too.
        if isinstance(error["retryable"], bool):
            kind = BY_CODE.get(error["code"], Error)
            return kind(error["message"], error.get("shards", ()), error.get("ids", ()))
    message = f"status {status} from {url}, but not from a node"
    if status == 413:
        return TooLarge(f"{message}: raise the proxy's limit on a request's body to 64 MiB")
    # A proxy may give other statuses although the node got the request.
    return _Barred(message) if 400 <= status < 500 and status not in PASSING_STATUSES else NoAnswer(message)


def _number_of(place: str) -> int:
    return int(place.partition(".")[0])


def _log_of(place: str) -> list[str]:
    return place.split(".")[1:2]


def _lateness(refusal: bytes) -> dict[str, Any] | None:
    """The error, if it is a refusal as late."""
    with suppress(ValueError, LookupError, TypeError):
        error = json.loads(refusal)["error"]
        return {"code": "", "message": "", **error, "position": int(error["position"])}
    return None


def _headers(key: str | None, user: str | None) -> dict[str, str]:
    key = key and key.strip()
    if key and not (key.isascii() and key.isprintable()):
        raise ValueError("the key has a character that no key has")
    headers = {"Content-Type": "application/json"} | ({"Authorization": f"Bearer {key}"} if key else {})
    return headers | ({"Tideline-User": _one_line(user)} if user else {})


def _one_line(name: str) -> str:
    """The HTTP libraries refuse any other header, in a way that looks like a lost answer."""
    if name != name.strip() or any(character < " " or character == "\x7f" for character in name):
        raise ValueError(f"the name {name!r} has a control character, or a blank at one end")
    return name


def given(**fields: Any) -> dict[str, Any]:
    """The fields that are not None."""
    return {name: value for name, value in fields.items() if value is not None}


def encoded(body: Mapping[str, Any]) -> bytes:
    """The body as JSON. Vectors are put in afterwards, since `json` would search them for what to escape."""
    vectors: list[bytes] = []

    def convert(value: object) -> object:
        if not isinstance(value, Base64):
            return _to_json(value)
        vectors.append(value)
        return PLACEHOLDER

    parts = json.dumps(body, default=convert, allow_nan=False).encode().split(PLACEHOLDER.encode())
    return b"".join(chain.from_iterable(zip(parts, [*vectors, b""], strict=True)))


def _to_json(value: object) -> object:
    if isinstance(value, np.datetime64 | date) and value != value:
        raise ValueError("NaT is no date, and as a bound it would let every date pass")
    if isinstance(value, np.datetime64) and np.datetime_data(value.dtype)[0] in ("Y", "M", "W"):
        raise ValueError(f"{value!r} stands for several days, so give one of them")
    if isinstance(value, np.generic | np.ndarray):
        return value.tolist()
    if isinstance(value, date):
        # A time without a zone is sent as it is, and refused: to guess its zone could move it to another day.
        return value.isoformat()
    if isinstance(value, Mapping):
        return dict(value)
    raise TypeError(f"{value!r} is not a string, a list, an integer, a date or a boolean")
