"""The record of a run, and the HTTP clients that write it.

A record is gzipped JSON, one entry on each line. Every entry has an `op`, and `t0` and `t1` in seconds
since the start.
A request also has `id`, `node`, `key` (its name), `method`, `path`, `body`, `status` and `reply`. The
status is 0 where
no whole answer came, and `failure` then says why.
"""

import copy
import gzip
import http.client
import itertools
import json
import random
import socket
import ssl
import struct
import threading
import time

DATA, HEADERS, RESET, SETTINGS, PING, GOAWAY, WINDOW = 0, 1, 3, 4, 6, 7, 8
END_STREAM = ACK = 1


def load(path):
    with gzip.open(path, "rt") as lines:
        return [json.loads(line) for line in lines]


def code(entry):
    """The code of a request's error, or None."""
    reply = entry.get("reply")
    return reply.get("error", {}).get("code") if isinstance(reply, dict) else None


class Recorder:
    def __init__(self, path):
        self.file, self.lock, self.start = (
            gzip.open(path, "wt", compresslevel=1),
            threading.Lock(),
            time.monotonic(),
        )
        self.ids, self.secrets, self.local = itertools.count(1), {}, threading.local()
        self.authority = self.tls = None
        self.site, self.place = 1, "0"

    def beside(self):
        """A recorder for a second site, which writes to the same record."""
        other = copy.copy(self)
        other.site, other.place, other.secrets, other.local = 2, "0", {}, threading.local()
        return other

    def witness(self, place):
        if place and int(place.split(".")[0]) >= int(self.place.split(".")[0]):
            self.place = place

    def trust(self, authority):
        self.authority, self.tls = authority, ssl.create_default_context(cafile=authority)

    def now(self):
        return time.monotonic() - self.start

    def note(self, op, **fields):
        entry = {"op": op, "site": self.site, "t0": self.now(), "t1": self.now(), **fields}
        line = json.dumps(entry) + "\n"
        with self.lock:
            self.file.write(line)
        return entry

    def close(self):
        with self.lock:
            self.file.close()

    def _connection(self, node, patience):
        """Each thread keeps one connection to each node, for as long as that process lives and the
        connection is in use."""
        held = self.local.__dict__
        connection, starts, used = held.get(node.name, (None, 0, 0))
        if not connection or starts != node.starts or self.now() - used > 60:
            connection = (
                http.client.HTTPSConnection(node.address, node.port, context=self.tls)
                if node.secure
                else http.client.HTTPConnection(node.address, node.port)
            )
        held[node.name], connection.timeout = (connection, node.starts, self.now()), patience
        if not connection.sock:
            connection.connect()
        connection.sock.settimeout(patience)
        return connection

    def call(self, op, node, method, path, body=None, key="admin", patience=10, **notes):
        """Sends one request, once, and records it with `notes`."""
        name, t0, connection, result = f"r{next(self.ids)}", self.now(), None, {"status": 0, "reply": None}
        headers = {
            "x-request-id": name,
            "tideline-user": name if op == "change" else threading.current_thread().name,
        }
        if key and node.secure:
            headers["authorization"] = f"Bearer {self.secrets[key]}"
        if op in ("drop", "rotate") or op != "ready" and random.random() < 0.8:
            headers["tideline-position"] = notes["place"] = self.place
        try:
            connection = self._connection(node, patience)
            connection.request(method, path, body if body is None else json.dumps(body).encode(), headers)
            response = connection.getresponse()
            text = response.read()
            self.witness(response.getheader("tideline-position"))
            result = {
                "status": response.status,
                "t1": self.now(),
                "retry_after": response.getheader("retry-after"),
                "fingerprint": response.getheader("tideline-fingerprint"),
            }
            result["reply"] = json.loads(text) if text.startswith(b"{") else text.decode(errors="replace")
            if response.status != 200 and body is not None:  # The node may not have read the body.
                connection.close()
        except (OSError, http.client.HTTPException) as error:
            result.update(failure=type(error).__name__, sent=connection is not None)
            self.local.__dict__.pop(node.name, None)
            if connection:
                connection.close()
        return self.note(
            op,
            id=name,
            node=node.name,
            key=key,
            method=method,
            path=path,
            body=body,
            t0=t0,
            patience=patience,
            **result,
            **notes,
        )

    def burst(self, node, path, bodies, key, patience, warm, op="search", **notes):
        """Sends all these searches at once on one new HTTP/2 connection. If `warm`, one is answered
        before the rest are sent."""
        try:
            connection = Http2(node, self.authority, self.secrets[key], patience)
        except OSError:
            return
        with connection.socket:
            for some in [bodies[:1], bodies[1:]] if warm else [bodies]:
                names, t0, served = [f"r{next(self.ids)}" for _ in some], self.now(), False
                for name, body, (t1, text, failure) in zip(
                    names, some, connection.exchange(path, names, some, self.now), strict=False
                ):
                    reply = None if failure else json.loads(text)
                    status = (
                        0 if failure else -1 if "error" in reply else 200
                    )  # -1: an error, whose headers weren't read.
                    served |= status == 200
                    self.note(
                        op,
                        id=name,
                        node=node.name,
                        key=key,
                        method="POST",
                        path=path,
                        body=body,
                        t0=t0,
                        t1=t1,
                        patience=patience,
                        status=status,
                        reply=reply,
                        failure=failure,
                        sent=True,
                        burst="warm" if warm else "cold",
                        **notes,
                    )
                if not served:
                    break


class Http2:
    """Just enough HTTP/2 for a burst of small POSTs. It heeds the connection's window, and skips the
    headers of replies."""

    def __init__(self, node, authority, secret, patience):
        tls = ssl.create_default_context(cafile=authority)
        tls.set_alpn_protocols(["h2"])
        self.socket = tls.wrap_socket(
            socket.create_connection((node.address, node.port), patience), server_hostname=node.address
        )
        self.host, self.secret, self.streams = node.address, secret, itertools.count(1, 2)
        self.input, self.window, self.patience = self.socket.makefile("rb"), 65535, patience
        self.socket.sendall(
            b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
            + self.frame(SETTINGS, 0, 0, struct.pack(">HI", 4, 2**30))
            + self.frame(WINDOW, 0, 0, struct.pack(">I", 2**30))
        )

    @staticmethod
    def frame(kind, flags, stream, payload=b""):
        return len(payload).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + payload

    def exchange(self, path, names, bodies, now):
        """Returns, for each request, when it ended, the reply's body, and why it failed if it did."""
        streams, end = [next(self.streams) for _ in names], now() + self.patience
        unsent, texts, ended = (
            list(zip(streams, names, bodies, strict=False))[::-1],
            dict.fromkeys(streams, b""),
            {},
        )
        try:
            while len(ended) < len(streams):
                frames = []
                while unsent and len(payload := json.dumps(unsent[-1][2]).encode()) <= self.window:
                    stream, name, _ = unsent.pop()
                    headers = {
                        ":method": "POST",
                        ":scheme": "https",
                        ":authority": self.host,
                        ":path": path,
                        "authorization": f"Bearer {self.secret}",
                        "x-request-id": name,
                        "tideline-user": "burst",
                    }
                    block = b"".join(
                        bytes([0, len(a)]) + a.encode() + bytes([len(b)]) + b.encode()
                        for a, b in headers.items()
                    )
                    frames += (
                        self.frame(HEADERS, 4, stream, block),
                        self.frame(DATA, END_STREAM, stream, payload),
                    )
                    self.window -= len(payload)
                self.socket.settimeout(max(end - now(), 0.5))
                self.socket.sendall(b"".join(frames))
                if len(head := self.input.read(9)) < 9:
                    raise ConnectionError("closed")
                (kind, flags, stream), payload = (
                    struct.unpack(">BBI", head[3:]),
                    self.input.read(int.from_bytes(head[:3], "big")),
                )
                if kind == DATA and stream in texts:
                    texts[stream] += payload
                    if flags & END_STREAM:
                        ended[stream] = now(), None
                elif kind == RESET and stream in texts:
                    ended.setdefault(stream, (now(), f"RST_STREAM {int.from_bytes(payload, 'big')}"))
                elif kind == WINDOW and not stream:
                    self.window += int.from_bytes(payload, "big")
                elif kind in (SETTINGS, PING) and not flags & ACK:
                    self.socket.sendall(self.frame(kind, ACK, 0, payload if kind == PING else b""))
                elif kind == GOAWAY and any(payload[4:8]):
                    raise ConnectionError(
                        f"GOAWAY {int.from_bytes(payload[4:8], 'big')} {payload[8:].decode(errors='replace')}"
                    )
        except OSError as error:
            failure = str(error) if type(error) is ConnectionError else type(error).__name__
            ended = {**dict.fromkeys(streams, (now(), failure)), **ended}
        return [(ended[stream][0], texts[stream], ended[stream][1]) for stream in streams]
