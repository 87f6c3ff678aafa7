"""An S3 store in memory, which is quick enough to try a fault at each request of a command."""

import hashlib
import re
import threading
from contextlib import suppress
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, urlsplit


@dataclass
class Request:
    method: str
    key: str
    query: dict
    headers: dict
    body: bytes


def refused(status):
    return status, {}, b"<Error><Code>Staged</Code></Error>"


class MemoryBucket:
    """It has no multipart uploads. Without conditions, it ignores those of a request."""

    def __init__(self, has_conditions=True):
        self.objects, self.lock, self.has_conditions = {}, threading.Lock(), has_conditions

    def answer(self, request):
        with self.lock:
            if "list-type" in request.query:
                return self.list(request.query.get("prefix", [""])[0])
            if "delete" in request.query:
                return self.delete(re.findall("<Key>(.*?)</Key>", request.body.decode()))
            if request.method == "PUT":
                return self.put(request)
            return refused(501) if request.method == "POST" else self.get(request)

    def describe(self, key):
        tag = f'"{hashlib.sha256(self.objects[key]).hexdigest()}"'
        return {"ETag": tag, "Last-Modified": "Mon, 04 Jan 2027 09:00:00 GMT"}

    def put(self, request):
        tag = self.describe(request.key)["ETag"] if request.key in self.objects else None
        is_met = request.headers.get("if-match", tag) == tag and not (
            tag and "if-none-match" in request.headers
        )
        if self.has_conditions and not is_met:
            return refused(412)
        self.objects[request.key] = request.body
        return 200, self.describe(request.key), b""

    def get(self, request):
        if request.key not in self.objects:
            return refused(404)
        content, headers = self.objects[request.key], self.describe(request.key)
        if "range" not in request.headers:
            return 200, headers, content
        first, last = map(int, re.findall(r"\d+", request.headers["range"]))
        part = content[first : last + 1]
        return 206, headers | {"Content-Range": f"bytes {first}-{first + len(part) - 1}/{len(content)}"}, part

    def delete(self, keys):
        for key in keys:
            self.objects.pop(key, None)
        entries = "".join(f"<Deleted><Key>{key}</Key></Deleted>" for key in keys)
        return 200, {}, f"<DeleteResult>{entries}</DeleteResult>".encode()

    def list(self, prefix):
        keys = sorted(key for key in self.objects if key.startswith(prefix))
        files = [key for key in keys if "/" not in key[len(prefix) :]]
        folders = sorted({key[: key.index("/", len(prefix)) + 1] for key in keys if key not in files})
        date = "<LastModified>2027-01-04T09:00:00Z</LastModified>"
        entries = [
            f"<Contents><Key>{it}</Key><Size>{len(self.objects[it])}</Size>{date}</Contents>" for it in files
        ]
        entries += [f"<CommonPrefixes><Prefix>{it}</Prefix></CommonPrefixes>" for it in folders]
        return 200, {}, f"<ListBucketResult>{''.join(entries)}</ListBucketResult>".encode()


class Endpoint(ThreadingHTTPServer):
    """Serves `answer(request)` until it is left. `env` leads a command to it."""

    request_queue_size = 128

    def __init__(self, answer):
        super().__init__(("127.0.0.1", 0), Handler)
        self.answer = answer
        self.env = {
            "AWS_ENDPOINT": f"http://127.0.0.1:{self.server_port}",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": "a",
            "AWS_SECRET_ACCESS_KEY": "b",
        }
        threading.Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()


class Handler(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def handle(self):
        # A command may be killed at any moment.
        with suppress(ConnectionError):
            super().handle()

    def serve(self):
        url, length = urlsplit(self.path), int(self.headers.get("Content-Length", 0))
        if len(body := self.rfile.read(length)) < length:
            return
        headers = {name.lower(): value for name, value in self.headers.items()}
        key = url.path[1:].partition("/")[2]
        request = Request(self.command, key, parse_qs(url.query, keep_blank_values=True), headers, body)
        status, headers, content = self.server.answer(request)
        self.send_response_only(status)
        for header in (headers | {"Content-Length": str(len(content))}).items():
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else content)

    do_GET = do_HEAD = do_PUT = do_POST = serve
