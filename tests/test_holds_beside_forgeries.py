"""Holds beside a rehearsal and a retired key's ending."""

import json
import time
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from archive_reader import H, compact, newest_record, record_of
from support import PROGRAM, Cluster, eventually
from test_archives import Case
from test_archives_after_changes import command
from test_matters_closed_apart import COLD, close_apart, holds
from test_owners_of_backups import TRUST, close, recorded
from test_second_site import ALL, Sites, sites  # noqa: F401


def end_without_holds(case: Case, key: Ed25519PrivateKey) -> None:
    """Puts this key's ending beside the genuine seal: a closing without holds, or else a drop."""
    record = record_of(case.folder)
    closure = (record["standing"]["ending"] or {}).get("closure")
    ending = {
        "kind": "closed" if closure else "dropped",
        "collection": case.name,
        "seal": record["manifest"]["seal"]["signature"],
        "signed_at": record["manifest"]["seal"]["sealed_at"],
        "signer": key.public_key().public_bytes_raw().hex(),
    }
    fields = [compact(list(ending.values()))]
    if closure:
        ending["closure"] = closure | {"holds": {}, "through": closure["through"] + 1}
        fields.append(compact(ending["closure"]))
    record["standing"]["ending"] = ending | {"signature": key.sign(H("tideline ending", *fields)).hex()}
    newest_record(case.folder).write_text(json.dumps(record))


@pytest.mark.parametrize("state", ["open", "closed", "apart"])
@pytest.mark.parametrize("signer", ["unknown", "retired"])
def test_a_retired_keys_ending_takes_no_hold_from_a_second_site(
    sites: Sites,  # noqa: F811
    signer: str,
    state: str,
) -> None:
    first, second = sites.first, sites.second
    [file] = Path(first.nodes[0]["data"]).parent.rglob("signing-key")
    stolen = Ed25519PrivateKey.from_private_bytes(file.read_bytes())
    first.run("signers", "--rotate")
    Path("signers.json").write_text(first.run("signers"))
    case, other = Case(first, shards=1), Case(first, shards=1)
    case.write("evidence")
    first.run("backup", *ALL)
    if state == "apart":
        close_apart(case)
        Path("cold").rename("unplugged")
    case.ok("PUT", "/holds/case-1")
    if state == "closed":
        close(case)
    with sites.following():
        # The second write shows that a whole round has passed since the first.
        for name in "1", "2":
            other.write(name)
            command(first, PROGRAM, "backup", *ALL)
            eventually("a round", lambda name=name: name in sites.copy(other).found())
    end_without_holds(case, stolen if signer == "retired" else Ed25519PrivateKey.generate())
    said = command(second, PROGRAM, "collection", "promote", "--all")
    if state == "apart":
        Path("unplugged").rename("cold")
        second.run("restore", *COLD, *TRUST)
    copy = sites.copy(case).send("GET", "").json()
    assert copy.get("holds") == ["case-1"], (copy.get("holds", copy), said)


@pytest.mark.parametrize("is_rehearsed", [False, True])
def test_the_word_after_a_rehearsal_lets_no_replaced_site_release_a_hold(
    sites: Sites,  # noqa: F811
    tmp_path: Path,
    is_rehearsed: bool,
) -> None:
    case, other, words = Case(sites.first), Case(sites.first), ["--archive", "rehearsal"]
    for label in "case-1", "case-2":
        case.ok("PUT", f"/holds/{label}")
    sites.first.run("backup", *ALL)
    sites.first.run("backup", *words)
    close(case, "cold")
    with Cluster(tmp_path / "drill", 1) as drill:
        both = Sites(sites.first, drill, tmp_path / "of-the-drill")
        with both.following(*words):
            both.back_up(case, other, flags=words)
        if is_rehearsed:
            drill.run("collection", "promote", "--all")
    case.ok("DELETE", "/holds/case-1")
    sites.first.run("backup", case.name, *COLD, *["--take-over"] * is_rehearsed)
    with sites.following():
        sites.back_up(case, other)
    # Records have whole seconds.
    time.sleep(1)
    sites.second.run("collection", "promote", "--all")
    assert holds(sites.copy(case)) == ["case-2"]
    case.ok("DELETE", "/holds/case-2")
    said = command(sites.first, PROGRAM, "backup", case.name, *COLD)
    assert recorded(case, "cold") == ("closed", ["case-2"]), said
