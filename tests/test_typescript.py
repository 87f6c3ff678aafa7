"""A TypeScript client that is generated from /openapi.json with default settings."""

import json
import os
import shutil
import subprocess
from pathlib import Path

from support import ROOT, TIMEOUT_S

COMMANDS = """
npm install --silent --no-audit --no-fund --ignore-scripts
node_modules/.bin/openapi-typescript openapi.json -o tideline.ts >&2
node_modules/.bin/tsc --strict --module nodenext --target es2022 client.ts >&2
node -e 'import("./client.js").then((it) => it.run(process.env.URL, process.env.KEY))
    .then((found) => console.log(JSON.stringify(found)))'
"""


def test_it_compiles_and_runs(cluster):
    shutil.copytree(ROOT / "tests/typescript", ".", dirs_exist_ok=True)
    Path("openapi.json").write_bytes(cluster.http.get(cluster.urls[0] + "/openapi.json").content)
    env = os.environ | {"URL": cluster.urls[0], "KEY": cluster.key, "NODE_EXTRA_CA_CERTS": cluster.ca}
    found = subprocess.check_output(["bash", "-e", "-c", COMMANDS], env=env, timeout=TIMEOUT_S)
    assert json.loads(found) == ["Café", ["Café ", "prices", ""], 2, 1, 200]
