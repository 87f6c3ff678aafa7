"""What `verify` makes of changes to the parts of a manifest that its seal does not sign."""

import json
import os
import subprocess

import pytest

from support import PROGRAM
from test_strangers_and_audit import CASES, Node


@pytest.fixture
def verify_after(tmp_path):
    """Gives a function that edits the manifest of a sound archive, and then runs `verify`."""
    archive, answer = tmp_path / "archive", tmp_path / "answer.json"
    with Node(tmp_path) as node:
        answer.write_bytes(node.ask(node.key, f"POST {CASES}/search", {"k": 1})[1])
        url = f"http://127.0.0.1:{node.port}"
        environment = {**os.environ, "TIDELINE_KEY": node.root}
        subprocess.run([PROGRAM, "backup", "--archive", archive, "--url", url], env=environment, check=True)
        (tmp_path / "signers.json").write_bytes(node.ask(node.key, "GET /v1/signers")[1])
    command = [PROGRAM, "verify", answer, "--archive", archive, "--signers", tmp_path / "signers.json"]
    subprocess.run(command, check=True)

    def verify_after(edit):
        path = archive / "cases/manifest.json"
        manifest = json.loads(path.read_text())
        edit(manifest)
        path.write_text(json.dumps(manifest))
        return subprocess.run(command, capture_output=True, text=True)

    return verify_after


def test_a_false_length_of_a_run_is_not_verified(verify_after):
    outcome = verify_after(lambda manifest: manifest["runs"][0].update(bytes=1))
    assert outcome.returncode == 1 and "its length is not the one in the manifest" in outcome.stderr


def pass_off_as_older(manifest):
    del manifest["key_ends"], manifest["cover"]
    manifest["seal"]["sealed_at"] = manifest["seal"]["sealed_at"].replace("+00:00", "Z")


@pytest.mark.parametrize(
    "edit",
    [
        lambda manifest: manifest["seal"]["settings"].update(shards=2),
        lambda manifest: manifest["seal"]["settings"].update(replicas=2),
        lambda manifest: manifest.pop("key_ends"),
        lambda manifest: manifest.pop("cover"),
        pass_off_as_older,
    ],
    ids=["shards", "replicas", "key_ends", "cover", "older"],
)
def test_a_change_to_an_unsigned_part_of_a_manifest_is_not_verified(verify_after, edit):
    assert verify_after(edit).returncode == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no signature covers the idempotency keys")
def test_a_change_to_the_idempotency_keys_of_an_archive_is_not_verified(verify_after, tmp_path):
    (tmp_path / "archive/cases/idempotency-keys").write_bytes(b"other keys")
    assert verify_after(lambda manifest: None).returncode == 1
