"""An archive is what its reference says, and every damage to one is named."""

import json
import os
import shutil
import subprocess
from pathlib import Path

import pytest

import archive_reader
from archive_reader import newest_record
from support import Proxy
from test_archives import Case, refuse_to_sign

#: This is the curve's base point, as a public key.
RECIPIENT = "age1pyqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqq8r66x"
KINDS = {
    "matter": "keyword",
    "pages": "integer",
    "hot": "boolean",
    "tags": "keywords",
    "sent": "date",
    "subject": "text",
}
VALUES = {
    "matter": "Müller",
    "pages": -7,
    "hot": True,
    "tags": ["x", "y"],
    "sent": "1969-07-20T20:17:40.5Z",
    "subject": "Re",
}


def test_a_reader_that_follows_the_reference_finds_every_kind_of_change_and_the_sealed_chain(cluster):
    case = Case(cluster, dimensions=2, attributes=KINDS, cluster_by="matter", shards=2)
    texts = {f"d{number}": f"price {number} " * 60 for number in range(3000)}
    passages = [{"start": 0, "end": 3, "vector": [1, 0]}, {"start": 2, "end": 6, "vector": [0, 1]}]
    full = [
        {"id": name, "text": text, "vector": [3, 4], "attributes": VALUES} for name, text in texts.items()
    ]
    case.ok(
        "POST",
        "/write",
        {"upsert": [*full, {"id": "long", "text": "東京", "passages": [passages[0] | {"end": 6}]}]},
    )
    case.backup()
    case.ok(
        "POST", "/write", {"upsert": [{"id": "long", "text": "longer", "passages": passages}, {"id": "bare"}]}
    )
    edit = {"set": {"pages": 8}, "unset": ["hot"], "add": {"tags": ["z"]}, "remove": {"tags": ["x"]}}
    case.ok("POST", "/patch", {"filter": {"eq": {"pages": -7}}, **edit})
    case.ok("POST", "/write", {"delete": ["d1"]})
    case.purge("d2")
    case.backup()
    del texts["d1"], texts["d2"]
    assert archive_reader.texts(case.folder) == texts | {"long": "longer", "bare": ""}


def flip(file, _):
    content = bytearray(file.read_bytes())
    content[len(content) // 2] ^= 1
    file.write_bytes(content)


def cut(file, _):
    file.write_bytes(file.read_bytes()[:-1])


def remove(file, _):
    file.unlink()


def swap(file, other):
    assert file.stat().st_size == other.stat().st_size or file.suffix == ".heads"
    shutil.copy(other, file)


@pytest.mark.parametrize("kind", ["heads", "bodies"])
@pytest.mark.parametrize("damage", [flip, cut, remove, swap])
def test_a_damaged_file_is_named_and_never_served_and_can_be_mended(cluster, kind, damage):
    case = Case(cluster, shards=1)
    for name in "ab":
        case.write(name, f"price of {name}")
        case.backup()
    other, file = sorted(case.folder.glob(f"*.{kind}"))
    sound = file.read_bytes()
    damage(file, other)
    shutil.copytree("archive", "damaged")
    assert file.name in cluster.refuse("check-archive", "--archive", "archive")
    assert "replacing 1" in cluster.run("backup", case.name, "--archive", "archive", "--mend")
    cluster.run("check-archive", "--archive", "archive")

    case.ok("DELETE", "")
    refusal = cluster.refuse("restore", "--archive", "damaged")
    assert file.name in refusal
    assert case.found() == ("conflict" if "only partly restored" in refusal else "not_found")
    Path("damaged", case.name, file.name).write_bytes(sound)
    cluster.run("restore", "--archive", "damaged")
    assert case.found() == ["a", "b"]


@pytest.mark.parametrize("is_erased", [False, True])
def test_a_damaged_run_with_a_purged_document_is_mended_without_it(cluster, is_erased):
    case = Case(cluster, shards=1)
    case.write("a")
    case.write("b", "secret")
    case.backup()
    case.purge("b")
    if is_erased:
        case.backup()
    [file] = case.folder.glob("*.bodies")
    flip(file, None)
    # A backup that has to erase from the run meets the damage unasked.
    assert "replacing 1" in cluster.run("backup", case.name, "--archive", "archive", *["--mend"] * is_erased)
    assert "secret" not in case.archived_text()
    case.drop_and_restore()
    assert case.found() == ["a"]


def test_no_plain_document_gets_into_an_encrypted_archive_and_a_lost_manifest_is_named(cluster):
    first, second = Case(cluster), Case(cluster)
    for case in (first, second):
        case.write("a", "secret")
    cluster.run("backup", first.name, "--archive", "archive", "--recipient", RECIPIENT)
    assert ": encrypted" in second.backup() and second.runs() and "secret" not in second.archived_text()

    newest_record(second.folder).unlink()
    first.ok("DELETE", "")
    for command in ("check-archive", "restore"):
        assert f"{second.name}/manifest.json is missing" in cluster.refuse(command, "--archive", "archive")
    newest_record(first.folder).unlink()
    assert "--recipient" in cluster.refuse("backup", second.name, "--archive", "archive")


@pytest.mark.parametrize("kind", ["heads", "bodies"])
def test_bytes_that_are_appended_to_a_file_are_noticed(cluster, kind):
    case = Case(cluster, shards=1)
    case.write("a")
    Path("answer.json").write_text(json.dumps(case.ok("POST", "/search", {"text": "price"})))
    case.backup()
    Path("signers.json").write_text(cluster.run("signers"))
    verify = ["verify", "answer.json", "--signers", "signers.json"]
    cluster.run(*verify, "--archive", "archive")
    [file] = case.folder.glob(f"*.{kind}")
    file.write_bytes(file.read_bytes() + b"\0")
    case.ok("DELETE", "")
    for command in (verify, ["check-archive"], ["restore"]):
        assert file.name in cluster.refuse(*command, "--archive", "archive")


@pytest.mark.parametrize("mishap", [None, "damage", "lost key"])
def test_an_encrypted_backup_that_is_resumed_signs_only_heads_that_it_has_read(cluster, monkeypatch, mishap):
    monkeypatch.setenv("XDG_STATE_HOME", os.path.abspath("state"))
    case = Case(cluster, shards=1)
    case.write("a")
    with Proxy(cluster, refuse_to_sign) as proxy:
        assert "staged" in case.backup_through(proxy, "--recipient", RECIPIENT).stderr
    backup = ["backup", case.name, "--archive", "archive", "--recipient", RECIPIENT]
    keys = Path("state/tideline/unfinished-backups")
    if mishap == "damage":
        flip(*case.folder.glob("*.heads"), None)
        assert "doesn't hold what was sealed" in cluster.refuse(*backup)
    elif mishap == "lost key":
        assert [key.stat().st_mode & 0o077 for key in keys.iterdir()] == [0]
        shutil.rmtree(keys)
    assert ("went on from" in cluster.run(*backup)) == (mishap is None)
    assert not list(keys.iterdir())
    cluster.run("check-archive", "--archive", "archive")


@pytest.mark.skipif(not shutil.which("age"), reason="it needs the age command")
def test_the_age_command_decrypts_every_file_to_that_of_a_plain_archive(cluster):
    case = Case(cluster, shards=1)
    case.write("a", os.urandom(100_000).hex(" ", 4), idempotency_key="a")
    subprocess.run(["age-keygen", "-o", "key"], check=True, capture_output=True)
    recipient = subprocess.check_output(["age-keygen", "-y", "key"], text=True).strip()
    cluster.run("backup", case.name, "--archive", "archive", "--recipient", recipient)
    cluster.run("check-archive", "--archive", "archive", "--identity", "key")
    case.backup("plain")
    decrypt = ["age", "--decrypt", "--identity", "key"]
    decrypted = {subprocess.check_output([*decrypt, file]) for file in case.runs() + case.keys_files()}
    assert len(decrypted) == 3
    assert {file.read_bytes() for file in Path("plain", case.name).glob("[0-9]*")} < decrypted
