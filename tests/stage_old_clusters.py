"""Packs a cluster with what only an earlier program can write, for `old_clusters.upgraded`.

    PYTHONPATH=python python tests/stage_old_clusters.py STAGING...

Each staging runs on the release that it names, which is built from the repository's history, and returns
notes for its test. Never make an old pack again.
"""

import json
import os
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

from old_clusters import STAGED
from support import ROOT, SCHEMA, TIMEOUT_S, Cluster, eventually
from test_archives import Case
from test_disclose import REQUESTS, Firm, document
from test_masks import SETTINGS, is_guessable, receipt_of_a_hidden_write
from test_sign_on import UNMARKED
from test_token_rules import filled
from test_upgrade import fill, install, status

COMMITS = {"0.6.0": "c7f73982", "0.7.0": "c8e6a4d2", "0.8.0": "626af292"}
HOST, FIRST_PORT = "127.77.0.2", 8200
STAGINGS = {}


def staging(release, nodes):
    return lambda function: STAGINGS.setdefault(function.__name__, (function, release, nodes))[0]


def program_of(release):
    return subprocess.check_output([ROOT / "scripts/build-previous", COMMITS[release]], text=True).strip()


def back_up(case, archive="archive"):
    command = [case.cluster.nodes[0]["command"][0], "backup", case.name, "--archive", archive]
    subprocess.run(command, env=os.environ | case.cluster.env, check=True, timeout=TIMEOUT_S)


def snapshot_without_a_write(cluster):
    return Case(cluster).write("elsewhere")


@staging("0.7.0", nodes=1)
def unmasked(cluster):
    case = Case(cluster, **SETTINGS)
    key = cluster.new_key("reviewer", role="read", filter=UNMARKED)
    case.write("shown")
    first_seal = case.ok("GET", "/seal")
    receipt = receipt_of_a_hidden_write(case, cluster.client(key=key).collection(case.name))
    assert is_guessable(case, receipt)
    idle = snapshot_without_a_write(cluster)
    back_up(case)
    first_page = case.ok("GET", f"/history?after=0&through={first_seal['last_write']}")
    notes = {"name": case.name, "key": key, "receipt": receipt, "idle": idle}
    return notes | {"first_seal": first_seal, "first_page": first_page}


@staging("0.6.0", nodes=3)
def backup_without_scope_chains(cluster):
    case = Case(cluster, attributes={"matter": "keyword"}, cluster_by="matter")
    case.write("a")
    idle = snapshot_without_a_write(cluster)
    back_up(case)
    return {"name": case.name, "idle": idle}


@staging("0.6.0", nodes=3)
def matters_without_chains(cluster):
    firm = Firm(cluster).fill(has_passages=False)
    firm.mark_advice()
    firm.write(upsert=[document(f"other{n}", f"matter{n}") for n in range(300)])
    firm.write(upsert=[document(f"bulk{n}", "acme") for n in range(7000)])
    firm.call("POST", "/purge", {"ids": ["A011"]})
    return {"name": firm.name, "harmless": firm.harmless, "receipts": firm.receipts(REQUESTS[:1])}


@staging("0.7.0", nodes=3)
def purge_after_a_backup(cluster):
    case = Case(cluster)
    case.write("a", "secret")
    install(cluster, 0, program_of("0.8.0"))
    back_up(case)
    case.purge("a")
    return {"name": case.name}


@staging("0.6.0", nodes=3)
def first_token_rule(cluster):
    cases = filled(cluster)
    return {"name": cases.name, "receipt": cases.search(text="jose").receipt}


@staging("0.6.0", nodes=3)
def log_cut_off_before_its_id(cluster):
    def damage(name, word):
        file = Path(cluster.nodes[0]["data"], name)
        assert word in file.read_bytes()
        file.write_bytes(file.read_bytes().replace(word, word.upper(), 1))

    fill(cluster.client().create_collection("cases", **SCHEMA), 10)
    assert cluster.client(cluster.urls[0]).collection("cases").search(count=True).count == 10
    marks = [cluster.folder / f"n{number}/marks/seen" for number in (1, 2, 3)]
    eventually("marks with the id", lambda: all(b"cluster\xcf" in it.read_bytes() for it in marks))
    for index in 0, 1:
        cluster.stop(index)
    damage("identity", b"cluster")
    damage("log/journal", b"BeginReign")


@staging("0.6.0", nodes=3)
def log_cut_off_and_started(cluster):
    log_cut_off_before_its_id(cluster)
    cluster.start(0)
    eventually("the recovery", lambda: "more voters" in str(status(cluster)))
    cluster.stop(0)


def make(name, folder):
    function, release, nodes = STAGINGS[name]
    program, first_port = program_of(release), FIRST_PORT + 10 * list(STAGINGS).index(name)
    hosts = [f"{HOST}:{first_port + 2 * node}" for node in range(nodes)]
    subprocess.run([program, "cluster", "init", "--folder", folder, *hosts], check=True)
    (folder / "files").mkdir()
    os.chdir(folder / "files")
    with Cluster(folder, nodes, program) as cluster:
        # Nodes of release 0.6 take a second to record a new cluster's id.
        identities = [Path(node["data"], "identity") for node in cluster.nodes]
        eventually("the id", lambda: all(b"cluster\xcf" in it.read_bytes() for it in identities))
        (folder / "notes.json").write_text(json.dumps(function(cluster)))
    parts = ["node.toml", "setup-id", "data", "marks"]
    own = [f"n{node + 1}/{part}" for node in range(nodes) for part in parts]
    with tarfile.open(STAGED / f"{name}.tar.gz", "x:gz") as pack:
        for path in [*own, "root.key", "notes.json", "files"]:
            if (folder / path).exists():
                pack.add(folder / path, path, filter=packed)


def packed(member):
    """The log's spare room is random bytes, which a node writes again."""
    if not member.name.endswith("log/spare"):
        return member.replace(deep=False, uid=0, gid=0, uname="", gname="", mtime=0)


if __name__ == "__main__":
    for name in sys.argv[1:]:
        with tempfile.TemporaryDirectory() as scratch:
            os.environ["XDG_STATE_HOME"] = scratch
            make(name, Path(scratch, "cluster"))
