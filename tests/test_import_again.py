"""Mail that is imported again after its files or the collection have changed."""

import uuid
from pathlib import Path

import pytest

from test_import_keeps_tags import MESSAGE, RECORDS, interrupt, mail, mark_all, marked, texts  # noqa: F401
from test_import_loses_nothing import ENVELOPE, HEADERS, HTML, attached, multipart
from test_load_files import rejects


def new_key(cluster, **settings):
    made = cluster.http.put(
        f"{cluster.urls[0]}/v1/keys/{uuid.uuid4().hex}", json={"role": "write"} | settings
    )
    return f"--key={made.json()['secret']}"


@pytest.mark.parametrize("removal", ["delete", "purge"])
def test_mail_that_was_removed_comes_back_only_if_that_is_asked_for(cluster, mail, removal):  # noqa: F811
    Path("lay/Inbox/Lunch.eml").write_text(MESSAGE)
    cluster.run("import", mail.name, "lay", "--create")
    gone, kept = texts(mail)
    mail.write(delete=[gone]) if removal == "delete" else cluster.run("purge", mail.name, gone, "--yes")
    command = ["import", mail.name, "lay", "--repeat"]
    assert "1 skipped as deleted or purged" in cluster.run(*command)
    assert "1 skipped as deleted or purged" in cluster.run(*command, new_key(cluster))
    cluster.spawn(*command, new_key(cluster, filter={"not": {"eq": {"privileged": True}}})).communicate()
    Path("lay/Inbox/Dinner.eml").write_text(MESSAGE + "Dinner?")
    cluster.run(*command, "--bring-back", "purged" if removal == "delete" else "deleted")
    assert gone not in texts(mail) and len(texts(mail)) == 2
    cluster.run(*command, "--bring-back", f"{removal}d")
    assert texts(mail).keys() > {gone, kept}


@pytest.mark.parametrize("removal", ["delete", "purge"])
def test_a_removed_message_brings_no_attachment_that_was_never_read(cluster, mail, removal):  # noqa: F811
    Path("in.eml").write_bytes(HEADERS + multipart(b"mixed", b"\nHi", attached(b"text/plain", b"Shred")))
    cluster.run("import", mail.name, "in.eml", "--create")
    message, _ = texts(mail)
    other = cluster.client().create_collection(uuid.uuid4().hex)
    other.write([{"id": message}])
    other.write(delete=[message]) if removal == "delete" else cluster.run(
        "purge", other.name, message, "--yes"
    )
    assert "2 skipped as deleted" in cluster.run("import", other.name, "in.eml", "--create", "--repeat")
    assert not texts(other)


def test_a_key_that_only_writes_can_add_another_custodian(cluster, mail):  # noqa: F811
    cluster.run("import", mail.name, "lay/Inbox", "--create", "--set=custodian=lay")
    cluster.run("import", mail.name, "skilling/Inbox", "--set=custodian=skilling", new_key(cluster))
    assert len(texts(mail)) == 2
    Path("lay/Inbox/Lunch.eml").write_text(MESSAGE)
    confined = new_key(cluster, filter={"not": {"eq": {"privileged": True}}})
    again = ["import", mail.name, "lay/Inbox", "--set=custodian=lay", confined]
    cluster.run(*again)
    assert len(texts(mail)) == 3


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
    for flag in "--repeat", "--replace":
        cluster.run("import", other.name, "in.eml", "--create", flag, "--rejects=rejects.jsonl")
        assert texts(other)[first] == "Shred" and second not in texts(other)
        assert [it["id"] for it in rejects()] == [first, second]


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
