"""`import --replace` by a key with a filter writes purged text over its redacted replacement, if one answer is lost.

The first try skips a record as `unchanged`, and its answer is lost. The document is purged, and a redacted one is written, which the key
can see. The resend lists the record as `pending`, so `import` sends it with a new key and a new position. api.md says that a record
"is `pending` only if that try left it, or if its document is now hidden from the key".

Cause: in `Loader::recall_skipped` (crates/cluster/node/src/load.rs), the version as of the first try is erased, which a filter takes
for hidden. `verdict.map` then skips the test of `purged`, and the error leaves the record `Pending`.

The control's key has no filter.
"""

import http.client
import json
import os
import ssl
import subprocess
import sys
import tempfile
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from cluster import wait_until

PROGRAM, folder = os.path.abspath(sys.argv[1]), Path(tempfile.mkdtemp())
launcher = subprocess.Popen(
    [PROGRAM, "cluster", "up", "--secure", "--data", folder / "c"],
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)
answers = []


def send(method, path, body, headers):
    connection = http.client.HTTPSConnection(
        address, context=ssl.create_default_context(cafile=folder / "c/authority.pem")
    )
    connection.request(method, path, body, headers)
    return (reply := connection.getresponse()), reply.read()


def must(method, path, body=None):
    reply, content = send(
        method,
        path,
        body and json.dumps(body),
        {"authorization": f"Bearer {(folder / 'c/root.key').read_text().strip()}"},
    )
    assert reply.status == 200, content
    return json.loads(content)


class LosesOneAnswer(BaseHTTPRequestHandler):
    def forward(self):
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        reply, content = send(
            self.command,
            self.path,
            body or None,
            {name: value for name, value in self.headers.items() if name.lower() != "host"},
        )
        if self.path.endswith("/load") and reply.status == 200 and not json.loads(body).get("dry_run"):
            answers.append(
                next(
                    (
                        name
                        for name, ids in json.loads(content).items()
                        if isinstance(ids, list) and "memo" in ids
                    ),
                    None,
                )
            )
            if len(answers) == 1:
                purge = must("POST", "/v1/collections/cases/purge", {"ids": ["memo"]})["snapshot"]
                must(
                    "POST",
                    f"/v1/collections/cases/write?position={purge}",
                    {"upsert": [{"id": "memo", "text": "redacted"}]},
                )
                return
        self.send_response(reply.status)
        for name, value in reply.getheaders():
            if name.lower() != "transfer-encoding":
                self.send_header(name, value)
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_HEAD = do_POST = do_PUT = do_PATCH = forward
    log_message = lambda *_: None


try:
    wait_until((folder / "c/cluster.json").exists, "the cluster")
    address = json.loads((folder / "c/cluster.json").read_text())["nodes"][0]["url"].removeprefix("https://")
    must("PUT", "/v1/collections/cases", {"attributes": {"privileged": "boolean"}})
    must("POST", "/v1/collections/cases/write", {"upsert": [memo := {"id": "memo", "text": "secret advice"}]})
    key = must(
        "PUT",
        "/v1/keys/loader",
        {
            "role": "write",
            **({} if "--control" in sys.argv else {"filter": {"not": {"eq": {"privileged": True}}}}),
        },
    )["secret"]
    (folder / "in.jsonl").write_text(f"{json.dumps(memo)}\n{json.dumps({'id': 'new', 'text': 'agenda'})}\n")
    threading.Thread(
        target=(proxy := ThreadingHTTPServer(("127.0.0.1", 0), LosesOneAnswer)).serve_forever, daemon=True
    ).start()
    done = subprocess.run(
        [PROGRAM, "import", "cases", folder / "in.jsonl", "--replace"],
        capture_output=True,
        text=True,
        timeout=120,
        env=os.environ
        | {
            "TIDELINE_URL": f"http://127.0.0.1:{proxy.server_port}",
            "TIDELINE_KEY": key,
            "XDG_STATE_HOME": str(folder),
        },
    )
    assert answers[:1] == ["unchanged"] and len(answers) > 1, (answers, done.stderr)
    text = must("GET", "/v1/collections/cases/documents/memo")["text"]
    print(f"the loads list it as {answers}; import exits with {done.returncode}; the text is now {text!r}")
finally:
    launcher.terminate()
    launcher.wait(30)
sys.exit(int(text != "redacted"))
