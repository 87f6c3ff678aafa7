"""An import that can't tell what it was given says so, and what it asks a node gives nothing hidden away."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support import Proxy, eventually
from test_import_again import SECOND, messages, new_key
from test_import_keeps_tags import mail, texts  # noqa: F401
from test_import_loses_nothing import ENVELOPE, HEADERS, attached, multipart
from test_import_removed_mail import LAY, UNMARKED, import_as_one_document
from test_load_files import rejects
from test_strangers_and_audit import CASES, Node


@pytest.fixture
def cases(mail):  # noqa: F811
    Path("box").mkdir()
    return mail


@pytest.mark.parametrize("past", ["none", "idle delete", "hidden", "purged"])
def test_a_key_learns_of_no_deletion_in_an_ids_past_by_hiding_it(cluster, cases, past):
    if past in ["hidden", "purged"]:
        cases.write([{"id": "a", "privileged": past == "hidden"}])
    if past != "none":
        cases.write(delete=["a"])
    if past == "purged":
        cluster.run("purge", cases.name, "a", "--yes")
    cases.write([{"id": "a"}])
    cases.write(patch=[{"id": "a", "set": {"privileged": True}}])
    headers = {"Authorization": f"Bearer {new_key(cluster, filter=UNMARKED).removeprefix('--key=')}"}
    url = f"{cluster.urls[0]}/v1/collections/{cases.name}/versions"
    request = {"ids": [], "since": 0, "deleted": {"or": []}}
    assert cluster.http.post(url, json=request, headers=headers).json()["deleted"] is False
    cases.write(delete=["a"])
    assert cluster.http.post(url, json=request, headers=headers).json()["deleted"] is True


@pytest.mark.parametrize("flags", [[], [LAY]], ids=["plain", "custodian"])
@pytest.mark.parametrize("start", [b"", ENVELOPE + b"X-Note: no message\n\n"], ids=["grown", "bad-start"])
def test_a_mailbox_that_was_purged_as_one_document_stays_out_however_it_has_changed(
    cluster, cases, flags, start
):
    whole = import_as_one_document(cluster, cases, messages(range(3)), flags)
    cluster.run("purge", cases.name, whole, "--yes")
    Path("box/new/U.S. v. Lay").write_bytes(start + messages(range(4)))
    command = ["import", cases.name, "box", *flags, "--batch-size=2", "--rejects=rejects.jsonl"]
    cluster.run(*command)
    assert not texts(cases) and sum("--bring-back-untraceable" in it["reason"] for it in rejects()) == 4
    cluster.run(*command, "--new-mail")
    assert not texts(cases)
    cluster.run(*command, "--bring-back=purged")
    assert len(texts(cases)) == 4


@pytest.mark.parametrize("file", ["in.mbox", "U.S. v. Lay"])
@pytest.mark.parametrize("end", [b"Please sign here: ", b"Signature: "])
@pytest.mark.parametrize("delivery", [b"", b"Message-ID: <2@x>\n"])
def test_a_mailbox_that_ends_in_a_colon_takes_in_no_other_message(cluster, cases, file, end, delivery):
    Path("box", file).write_bytes(ENVELOPE + HEADERS + b"\n" + end + ENVELOPE + delivery + SECOND)
    assert "may begin another message" in cluster.refuse("import", cases.name, "box", "--create")
    assert not texts(cases)


def test_mail_that_is_pasted_into_a_part_after_a_colon_is_text(cluster, cases):
    body = b"\nHe wrote: " + ENVELOPE + SECOND
    Path("in.eml").write_bytes(ENVELOPE + HEADERS + multipart(b"mixed", body, attached(b"text/plain", b"Hi")))
    cluster.run("import", cases.name, "in.eml", "--create")
    assert len(texts(cases)) == 2 and texts(cases, text="wrote") == texts(cases, text="privileged")


def test_an_import_that_is_not_told_of_deletions_writes_nothing(cluster, cases):
    Path("box/U.S. v. Lay").write_bytes(messages(range(3)))
    cluster.run("import", cases.name, "lay", "--create")
    with Proxy(cluster, lambda _, request, answer: "forbidden" if "deleted" in request else answer) as proxy:
        command = ["import", cases.name, "box", "--url", proxy.url]
        assert "staged" in cluster.refuse(*command) and len(texts(cases)) == 1
        cluster.run(*command, "--bring-back=deleted")
    assert len(texts(cases)) == 4


def test_many_questions_about_deletions_keep_a_node_within_its_memory_limit(tmp_path):
    ids = [f"n{number}" for number in range(1000)]
    with Node(tmp_path, "--memory-limit", "256MiB", threads=32) as node, ThreadPoolExecutor(100) as pool:
        for write in 400 * [{"upsert": [{"id": id} for id in ids]}] + [{"delete": ids}]:
            eventually("room", lambda write=write: node.ask(node.key, f"POST {CASES}/write", write)[0] == 200)
        request = [node.key, f"POST {CASES}/versions", {"ids": [], "since": 0, "deleted": {"or": []}}]
        statuses = set(pool.map(lambda _: node.ask(*request)[0], range(400)))
        assert node.peak_mib() < 256 and statuses - {429} == {200}


@pytest.mark.parametrize("end", [b">", b"  ", b"X-Note: "])
def test_a_mailbox_that_ends_in_a_quoting_mark_takes_in_no_other_message(cluster, cases, end):
    Path("box/in.mbox").write_bytes(ENVELOPE + HEADERS + b"\nIt ends here.\n" + end + ENVELOPE + SECOND)
    cluster.run("import", cases.name, "box", "--create", "--rejects=rejects.jsonl")
    assert not texts(cases) and "may begin another message" in rejects()[0]["reason"]
