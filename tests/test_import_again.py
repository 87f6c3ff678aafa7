"""An import that is resumed after its input has changed, or repeated after the collection has."""

import itertools
import json
import threading
import uuid
from pathlib import Path

import pytest

from support import TIMEOUT_S, Proxy
from test_import import save
from test_import_keeps_tags import MESSAGE, RECORDS, interrupt, mail, mark_all, marked, texts  # noqa: F401
from test_import_loses_nothing import ENVELOPE, HEADERS, HTML, attached, multipart
from test_load_files import rejects

INSERTED = [{"id": f"N{number:02}", "text": "inserted"} for number in range(25)]


def as_texts(records):
    return {it["id"]: it["text"] for it in records}


def progress_file():
    [path] = Path().glob("*.progress")
    return path


def new_key(cluster, **settings):
    made = cluster.http.put(
        f"{cluster.urls[0]}/v1/keys/{uuid.uuid4().hex}", json={"role": "write"} | settings
    )
    return f"--key={made.json()['secret']}"


def resume(cluster, collection, *flags):
    return cluster.run("import", collection.name, "in.jsonl", "--batch-size=10", *flags)


def test_a_resume_keeps_the_tags_of_records_that_have_moved(cluster, empty):
    tagged = interrupt(cluster, empty)
    save("in.jsonl", INSERTED + RECORDS)
    resume(cluster, empty)
    assert marked(empty) == tagged and texts(empty) == as_texts(INSERTED + RECORDS)


def test_a_second_resume_keeps_the_tags_of_the_first_run(cluster, empty):
    tagged = interrupt(cluster, empty)
    save("in.jsonl", INSERTED + RECORDS[:20] + [{}] + RECORDS[20:])
    cluster.refuse("import", empty.name, "in.jsonl", "--batch-size=10")
    save("in.jsonl", INSERTED + RECORDS)
    resume(cluster, empty)
    assert marked(empty) == tagged and texts(empty) == as_texts(INSERTED + RECORDS)


def kill_at_write(cluster, collection, is_last):
    """Resumes the import, and kills it before the write that `is_last` picks is acknowledged."""
    is_committed, is_killed = threading.Event(), threading.Event()

    def withhold(path, request, answer):
        if path.endswith("/write") and "snapshot" in answer and is_last(request):
            is_committed.set()
            is_killed.wait(TIMEOUT_S)
            return None
        return answer

    with Proxy(cluster, withhold) as proxy:
        child = cluster.spawn("import", collection.name, "in.jsonl", "--batch-size=10", "--url", proxy.url)
        assert is_committed.wait(TIMEOUT_S)
        child.kill()
        child.wait()
        is_killed.set()


def test_a_record_that_was_taken_out_for_one_resume_is_written_by_the_next(cluster, empty):
    interrupt(cluster, empty)
    # Now it is as if none of the four writes had arrived.
    empty.write(delete=list(texts(empty)))
    progress = json.loads(progress_file().read_text())
    for write in progress["unsettled"]:
        write["key"] += "-lost"
    progress_file().write_text(json.dumps(progress))
    save("in.jsonl", RECORDS[:5] + RECORDS[6:])
    kill_at_write(cluster, empty, lambda _: True)
    save("in.jsonl", RECORDS)
    resume(cluster, empty)
    assert texts(empty) == as_texts(RECORDS)


def test_a_correction_that_is_taken_back_is_undone(cluster, empty):
    interrupt(cluster, empty)
    corrected = {"id": "D05", "text": "corrected"}
    save("in.jsonl", [*RECORDS[:5], corrected, *RECORDS[6:]])
    kill_at_write(cluster, empty, lambda write: "corrected" in json.dumps(write))
    save("in.jsonl", RECORDS)
    resume(cluster, empty)
    assert texts(empty) == as_texts(RECORDS)


@pytest.mark.parametrize("size", [3, 10])
def test_a_resume_from_an_older_versions_progress_file_keeps_tags(cluster, empty, size):
    tagged = interrupt(cluster, empty)
    progress = json.loads(progress_file().read_text())
    older = {"run": progress["run"] ^ 1, "done": progress["done"], "witness": None}
    progress_file().write_text(json.dumps(older))
    cluster.run("import", empty.name, "in.jsonl", "--batch-size", size)
    assert marked(empty) == tagged and texts(empty) == as_texts(RECORDS)


def test_a_resume_with_a_key_that_has_another_filter_keeps_tags(cluster, empty):
    tagged = interrupt(cluster, empty)
    resume(cluster, empty, new_key(cluster, filter={"not": {"eq": {"custodian": "lay"}}}))
    assert marked(empty) == tagged and texts(empty) == as_texts(RECORDS)


def test_the_user_is_told_that_a_record_replaces_its_document(cluster, empty):
    save("in.jsonl", RECORDS)
    said = [cluster.spawn("import", empty.name, "in.jsonl").communicate(timeout=TIMEOUT_S)[1] for _ in "12"]
    assert ["removes its tags" in it for it in said] == [False, True]


def test_pythons_upload_writes_a_batch_once_though_its_answer_is_lost(cluster, empty):
    tries, tagged = itertools.count(), set()

    def tag_and_hang_up(path, _, answer):
        if path.endswith("/write") and next(tries) == 0:
            tagged.update(mark_all(empty))
            return None
        return answer

    with Proxy(cluster, tag_and_hang_up) as proxy:
        cluster.client(proxy.url).collection(empty.name).upload(RECORDS, batch_size=10)
    assert len(tagged) == 10 and marked(empty) == tagged and texts(empty) == as_texts(RECORDS)


@pytest.mark.parametrize("removal", ["delete", "purge"])
def test_mail_that_was_removed_comes_back_only_if_that_is_asked_for(cluster, mail, removal):  # noqa: F811
    Path("lay/Inbox/Lunch.eml").write_text(MESSAGE)
    cluster.run("import", mail.name, "lay", "--create")
    gone, kept = texts(mail)
    mail.write(delete=[gone]) if removal == "delete" else cluster.run("purge", mail.name, gone, "--yes")
    command = ["import", mail.name, "lay", "--repeat"]
    assert "deleted or purged" in cluster.refuse(*command)
    assert "deleted or purged" in cluster.refuse(*command, new_key(cluster))
    confined = new_key(cluster, filter={"not": {"eq": {"privileged": True}}})
    assert "use an admin key" in cluster.refuse(*command, confined)
    Path("lay/Inbox/Dinner.eml").write_text(MESSAGE)
    cluster.run(*command, "--rejects=rejects.jsonl")
    assert [it["id"] for it in rejects()] == [gone] and len(texts(mail)) == 2
    other = "purged" if removal == "delete" else "deleted"
    assert "deleted or purged" in cluster.refuse(*command, "--bring-back", other)
    cluster.run(*command, "--bring-back", f"{removal}d")
    assert texts(mail).keys() > {gone, kept}


def test_a_key_that_only_writes_can_add_another_custodian(cluster, mail):  # noqa: F811
    cluster.run("import", mail.name, "lay/Inbox", "--create", "--set=custodian=lay")
    cluster.run("import", mail.name, "skilling/Inbox", "--set=custodian=skilling", new_key(cluster))
    assert len(texts(mail)) == 2
    Path("lay/Inbox/Lunch.eml").write_text(MESSAGE)
    confined = new_key(cluster, filter={"not": {"eq": {"privileged": True}}})
    again = ["import", mail.name, "lay/Inbox", "--set=custodian=lay", confined]
    assert "--bring-back deleted" in cluster.refuse(*again)
    cluster.run(*again, "--bring-back=deleted")


@pytest.mark.parametrize("header", ["", "Message-ID: <1@x>\n"])
def test_a_mailbox_that_was_taken_for_one_message_and_has_grown_is_not_doubled(cluster, mail, header):  # noqa: F811
    for count, custodian, total in [(1, "lay", 2), (3, "lay", 4), (3, "skilling", 8)]:
        Path("lay/U.S. v. Lay").write_text(f"{ENVELOPE.decode()}{header}{MESSAGE}\n" * count)
        cluster.run("import", mail.name, "lay", "--create", f"--set=custodian={custodian}")
        assert len(texts(mail)) == total


def test_an_attachment_that_an_older_version_numbered_otherwise_is_not_doubled(cluster, mail):  # noqa: F811
    parts = [attached(b"text/plain", text) for text in (b"Lost", b"Shred")]
    Path("in.eml").write_bytes(HEADERS + multipart(b"mixed", b"\nHi", *parts))
    cluster.run("import", mail.name, "in.eml", "--create")
    _, first, second = texts(mail)
    other = cluster.client().create_collection(uuid.uuid4().hex, attributes={"file_name": "keyword"})
    other.write([{"id": first, "text": "Shred", "file_name": "memo"}])
    cluster.run("import", other.name, "in.eml", "--create", "--repeat", "--rejects=rejects.jsonl")
    assert list(texts(other).values()).count("Shred") == 1
    assert [it["id"] for it in rejects()] == [first, second]


def test_a_resume_lists_the_mail_that_the_first_run_set_aside(cluster, mail):  # noqa: F811
    cluster.run("import", mail.name, "lay", "--create")
    [id] = texts(mail)
    mail.write([{"id": id, "text": "My advice"}])
    Path("lay/Inbox/Reply.eml").write_text(MESSAGE)
    Path("more.csv").write_text('id,text\n1,"never\nclosed')
    command = [
        "import",
        mail.name,
        "lay",
        "more.csv",
        "--repeat",
        "--batch-size=1",
        "--rejects=rejects.jsonl",
    ]
    assert "2 records are in" in cluster.refuse(*command)
    Path("more.csv").write_text("id,text\n")
    cluster.run(*command)
    assert [it["id"] for it in rejects()] == [id]


SECOND = b"From: counsel@firm.com\nSubject: Advice\n\nPrivileged\n"


@pytest.mark.parametrize(
    "start",
    [
        b"From root\n",
        b"From Ken Lay 1007730840\nMessage-ID: <2@x>\n",
        b"From counsel@firm.com Fri Dec  7 2001\nReceived: by x\n\tfor y\n",
        b"From counsel@firm.com Fri Dec  7 2001\n",
        b"From Ken Lay\n",
        ENVELOPE + b"\n",
        ENVELOPE + b"$KeepPrivate: 1\n",
    ],
)
@pytest.mark.parametrize("file", ["in.mbox", "U.S. v. Lay"])
def test_no_message_gets_the_text_of_the_next(cluster, mail, start, file):  # noqa: F811
    Path("box").mkdir()
    Path("box", file).write_bytes(ENVELOPE + HEADERS + b"\nLunch?\n\n" + start + SECOND)
    cluster.run("import", mail.name, "box", "lay", "--create", "--rejects=rejects.jsonl")
    found = texts(mail).values()
    assert not any("Lunch" in it and "Privileged" in it for it in found)
    assert len(found) == 3 or rejects()


def test_a_private_header_with_any_sign_in_its_name_hides_no_other(cluster, mail):  # noqa: F811
    Path("in.eml").write_bytes(HEADERS + b"X-Spam/Level: 1\nMessage-ID: <1@x>\n\nHello")
    cluster.run("import", mail.name, "in.eml", "--create")
    assert mail.search(filter={"eq": {"message_id": "1@x"}}).hits


def test_a_tag_with_countless_attributes_is_broken_off_and_marked(cluster, mail):  # noqa: F811
    attributes = b" ".join(b"a%d" % number for number in range(30_000))
    Path("in.eml").write_bytes(HEADERS + HTML + b"<a " + attributes + b">Shred it")
    cluster.run("import", mail.name, "in.eml", "--create")
    assert mail.search(text="shred", filter={"eq": {"text_missing": True}}).hits


def test_a_header_with_countless_parameters_is_refused(cluster, mail):  # noqa: F811
    parameters = b"".join(b"\n n%d*1=a" % number for number in range(6000))
    Path("in.eml").write_bytes(HEADERS + b"Content-Type: text/plain;" + parameters + b"\n\nHello")
    assert "too many parameters" in cluster.refuse("import", mail.name, "in.eml", "--create")


def messages(numbers):
    return b"".join(ENVELOPE + HEADERS + b"\nNumber %d\n\n" % number for number in numbers)


def test_a_key_that_only_writes_can_resume_new_mail_after_a_purge(cluster, mail):  # noqa: F811
    cluster.run("import", mail.name, "lay/Inbox", "--create")
    cluster.run("purge", mail.name, *texts(mail), "--yes")
    Path("in.mbox").write_bytes(messages(range(3)))
    Path("more.csv").write_text('id,text\n1,"never\nclosed')
    command = ["import", mail.name, "in.mbox", "more.csv", "--batch-size=1", new_key(cluster)]
    assert "3 records are in" in cluster.refuse(*command)
    Path("in.mbox").write_bytes(messages(range(5)))
    Path("more.csv").write_text("id,text\n")
    cluster.run(*command)
    assert len(texts(mail)) == 5
