"""What `verify` makes of changes to an archive on which no search depends."""

import json
import os
import shutil
import subprocess

import pytest

from archive_reader import newest_record
from support import PROGRAM, ROOT
from test_strangers_and_audit import CASES, Node


@pytest.fixture
def verify_after(tmp_path):
    archive, answer = tmp_path / "archive", tmp_path / "answer.json"
    with Node(tmp_path) as node:
        answer.write_bytes(node.ask(node.key, f"POST {CASES}/search", {"k": 1})[1])
        url = f"http://127.0.0.1:{node.port}"
        environment = {**os.environ, "TIDELINE_KEY": node.root}
        subprocess.run([PROGRAM, "backup", "--archive", archive, "--url", url], env=environment, check=True)
        (tmp_path / "signers.json").write_bytes(node.ask(node.key, "GET /v1/signers")[1])
    return verifier(archive, [answer, "--signers", tmp_path / "signers.json"])


def verifier(archive, arguments):
    """Returns a function that edits the manifest of a sound archive, and then runs `verify`."""
    path = newest_record(archive / "cases")
    sound = path.read_text()

    def verify_after(edit):
        record = json.loads(sound)
        edit(record.get("manifest", record))
        path.write_text(json.dumps(record))
        command = [PROGRAM, "verify", "--archive", archive, *arguments]
        return subprocess.run(command, capture_output=True, text=True)

    return verify_after


def pass_off_as_older(manifest):
    manifest["version"] = 1
    del manifest["idempotency_keys"]


def pass_seal_off_as_older(manifest):
    pass_off_as_older(manifest)
    for field in ("version", "ends", "files"):
        del manifest["seal"][field]


def test_a_change_to_any_part_of_a_manifest_is_not_verified(verify_after):
    edits = [
        lambda manifest: manifest["runs"][0].update(bytes=1),
        lambda manifest: manifest["runs"][0]["heads"].update(bytes=1),
        lambda manifest: manifest["runs"][0].update(partition=[2, 0]),
        lambda manifest: manifest["runs"][0].update(erased_through=2**50),
        lambda manifest: manifest["runs"][0].update(owes_erasure=True),
        lambda manifest: manifest.update(recipients=["age1"]),
        lambda manifest: manifest["seal"]["settings"].update(shards=2),
        lambda manifest: manifest["seal"]["settings"].update(replicas=2),
        lambda manifest: manifest["seal"].pop("ends"),
        lambda manifest: manifest["seal"].pop("files"),
        lambda manifest: manifest["seal"].update(cover="00"),
        lambda manifest: manifest.pop("idempotency_keys"),
        lambda manifest: manifest.update(cover="00"),
        lambda manifest: manifest.update(note="unsigned"),
        lambda manifest: manifest.update(version=2),
        lambda manifest: manifest.update(version=3),
        lambda manifest: manifest.update(version=5),
        pass_off_as_older,
        pass_seal_off_as_older,
    ]
    assert [verify_after(edit).returncode for edit in edits] == [1] * len(edits)
    assert verify_after(lambda manifest: None).returncode == 0


def test_a_change_to_the_idempotency_keys_of_an_archive_is_not_verified(verify_after, tmp_path):
    [file] = (tmp_path / "archive/cases").glob("idempotency-keys*")
    for change in (lambda: file.write_bytes(b"other keys"), file.unlink):
        change()
        outcome = verify_after(lambda manifest: None)
        assert outcome.returncode == 1 and file.name in outcome.stderr


def remove_cover(manifest):
    del manifest["key_ends"], manifest["cover"]
    manifest["seal"]["sealed_at"] = manifest["seal"]["sealed_at"].replace("+00:00", "Z")


def test_a_change_to_what_the_cover_of_an_older_archive_signs_is_not_verified(tmp_path):
    fixture = ROOT / "crates/bin/tideline/tests/fixtures/0.6"
    archive = shutil.copytree(fixture / "archive", tmp_path / "archive")
    verify_after = verifier(archive, [fixture / "replies.jsonl"])
    edits = [
        lambda manifest: manifest["runs"][0].update(bytes=1),
        lambda manifest: manifest["seal"]["settings"].update(shards=7),
        lambda manifest: manifest["seal"]["settings"].update(replicas=2),
        lambda manifest: manifest["seal"].update(vague_through=1),
        lambda manifest: manifest.pop("key_ends"),
        lambda manifest: manifest.pop("cover"),
        remove_cover,
    ]
    assert [verify_after(edit).returncode for edit in edits] == [1] * len(edits)
    outcome = verify_after(lambda manifest: None)
    assert outcome.returncode == 3 and "idempotency keys are not signed" in outcome.stdout
