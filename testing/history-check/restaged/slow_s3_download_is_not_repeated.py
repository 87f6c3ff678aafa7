"""One lost connection ends a restore from S3, and fails a check and `verify`, if that download has run for two minutes.

A store sends a file of a sound archive slowly and steadily. After 125 seconds the connection is lost, once. The store then serves at
full speed, but nobody asks it again: `restore` exits with 1, `check-archive` calls the file "missing or damaged", and `verify` says
NOT VERIFIED. Files have up to 32 MB and 16 are read at once, so any link below 4 MB/s is that slow. In the control the connection is lost after 5 seconds.

The guide says that a download may take any time, and that a request whose connection is lost is sent again for two minutes (N70).

Cause: the library counts `RETRY_FOR` from a request's first try. `upload` in crates/api/archive/src/store.rs makes up for that with a
second round, and `get` and `get_range` don't.
"""

import json
import os
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, urlsplit

from evidence import FOLDER, IS_CONTROL, conclude, running

SECONDS, ARCHIVE = 5 if IS_CONTROL else 125, FOLDER / "archive"
has_failed = set()


class Store(BaseHTTPRequestHandler):
    """Serves the archive's folder under every bucket's name. Each bucket's first download of bodies is slow, and breaks off."""

    def log_message(self, *_):
        pass

    def begin(self, status, length, **more):
        self.send_response(status)
        for name, value in {
            "Content-Length": length,
            "ETag": '"1"',
            "Last-Modified": self.date_time_string(0),
            **more,
        }.items():
            self.send_header(name, value)
        self.end_headers()

    def do_GET(self):
        url = urlsplit(self.path)
        bucket, _, key = url.path[1:].partition("/")
        if not key:
            return self.list(parse_qs(url.query)["prefix"][0])
        if not (ARCHIVE / key).exists():
            return self.begin(404, 0)
        body = (ARCHIVE / key).read_bytes()
        if wanted := self.headers["Range"]:
            first, last = map(int, wanted.removeprefix("bytes=").split("-"))
            whole, body = len(body), body[first : last + 1]
            self.begin(206, len(body), **{"Content-Range": f"bytes {first}-{first + len(body) - 1}/{whole}"})
        else:
            self.begin(200, len(body))
        if not key.endswith(".bodies") or bucket in has_failed:
            return self.wfile.write(body)
        has_failed.add(bucket)
        for second in range(SECONDS):
            self.wfile.write(body[second * 8192 :][:8192])
            time.sleep(1)

    def list(self, prefix):
        entry = "<Contents><Key>{}</Key><Size>{}</Size><LastModified>1970-01-01T00:00:00Z</LastModified></Contents>"
        entries = "".join(
            entry.format(prefix + file.name, file.stat().st_size) for file in (ARCHIVE / prefix).iterdir()
        )
        body = f"<ListBucketResult>{entries}</ListBucketResult>".encode()
        self.begin(200, len(body))
        self.wfile.write(body)


def case():
    store = ThreadingHTTPServer(("127.0.0.1", 0), Store)
    threading.Thread(target=store.serve_forever, daemon=True).start()
    endpoint = f"http://127.0.0.1:{store.server_port}"
    os.environ.update(
        AWS_ENDPOINT=endpoint,
        AWS_ACCESS_KEY_ID="made-up",
        AWS_SECRET_ACCESS_KEY="made-up",
        AWS_REGION="local",
    )
    with running() as site:
        site.cluster.create("cases", shards=1)
        site.write(
            "cases",
            upsert=[
                {"id": f"A-{number}", "text": "price " + os.urandom(10_000).hex(" ", 4)}
                for number in range(150)
            ],
        )
        site.must("search", "cases", "price", "--receipt", "receipt.json")
        (FOLDER / "signers.json").write_text(json.dumps(site.ask("GET", "signers")))
        site.must("backup", "--archive", ARCHIVE)
        site.ask("DELETE", "collections/cases")
        commands = [
            ["restore", "cases"],
            ["check-archive", "cases"],
            ["verify", "receipt.json", "--signers", "signers.json"],
        ]
        processes = {
            command[0]: site.start(*command, "--archive", f"s3://{command[0]}") for command in commands
        }
        for name, process in processes.items():
            print(name, process.communicate(timeout=200)[0][:400])
    assert len(has_failed) == 3, "a command didn't get as far as the bodies"
    codes = {name: process.returncode for name, process in processes.items()}
    return any(codes.values()), f"one connection was lost after {SECONDS} s, and the exit codes were {codes}"


conclude(case)
