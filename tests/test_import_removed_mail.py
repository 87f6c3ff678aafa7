"""Mail that was removed stays out, and mailboxes that were put together keep their messages apart."""

import json
from pathlib import Path

import pytest

from test_import_again import SECOND, messages, new_key
from test_import_keeps_tags import mail, texts  # noqa: F401
from test_import_loses_nothing import ENVELOPE, HEADERS, attached, multipart
from test_load_files import rejects

LAY = "--set=custodian=lay"
UNMARKED = {"not": {"eq": {"privileged": True}}}


@pytest.fixture
def cases(mail):  # noqa: F811
    Path("box").mkdir()
    return mail


@pytest.mark.parametrize("role", ["write", "admin"])
@pytest.mark.parametrize("flags", [[LAY], []], ids=["custodian", "plain"])
@pytest.mark.parametrize("has_other_mail", [True, False])
def test_deleted_mail_stays_out_although_none_of_its_file_is_left(
    cluster, cases, role, flags, has_other_mail
):
    cluster.run("import", cases.name, "lay", "--create", *flags)
    [gone] = texts(cases)
    if has_other_mail:
        cluster.run("import", cases.name, "skilling", "--create")
    cases.write(delete=[gone])
    command = ["import", cases.name, "lay", *flags, new_key(cluster, role=role)]
    assert "1 skipped as deleted" in cluster.run(*command, "--repeat") and gone not in texts(cases)
    cluster.spawn(*command).communicate()
    assert gone not in texts(cases)
    cluster.run(*command, "--bring-back=deleted")
    assert gone in texts(cases)


@pytest.mark.parametrize("flags", [["--repeat"], []], ids=["repeat", "custodian"])
def test_a_key_with_a_filter_brings_back_no_mail_that_was_hidden_and_deleted(cluster, cases, flags):
    cluster.run("import", cases.name, "lay", "--create", LAY)
    [gone] = texts(cases)
    cases.write(patch=[{"id": gone, "set": {"privileged": True}}])
    cases.write(delete=[gone])
    key = new_key(cluster, filter={"not": {"eq": {"privileged": True}}})
    assert "outside" in cluster.refuse("import", cases.name, "lay", LAY, *flags, key) and not texts(cases)


def test_a_key_with_a_filter_brings_back_no_purged_mail_that_it_gives_as_new(cluster, cases):
    cluster.run("import", cases.name, "lay", "--create")
    cluster.run("purge", cases.name, *texts(cases), "--yes")
    cluster.spawn("import", cases.name, "lay", new_key(cluster, filter=UNMARKED)).communicate()
    assert not texts(cases)


def test_a_key_with_a_filter_adds_a_new_custodian_and_leaves_out_what_it_saw_deleted(cluster, cases):
    cluster.run("import", cases.name, "skilling", "--create", "--set=custodian=skilling")
    [other] = texts(cases)
    command = ["import", cases.name, "lay", LAY, new_key(cluster, filter=UNMARKED)]
    cluster.run(*command)
    [gone] = texts(cases).keys() - {other}
    cases.write(delete=[gone])
    assert "1 skipped as deleted" in cluster.run(*command) and gone not in texts(cases)


def test_a_key_with_a_filter_brings_mail_back_from_a_snapshot_that_is_closed_to_it(cluster, cases):
    cluster.run("import", cases.name, "skilling", "--create")
    [other] = texts(cases)
    cluster.run("import", cases.name, "lay")
    [gone] = texts(cases).keys() - {other}
    cases.write(delete=[gone])
    cases.write(patch=[{"id": other, "set": {"privileged": True}}])
    key = new_key(cluster, filter=UNMARKED)
    cluster.run("import", cases.name, "lay", "--repeat", "--bring-back=deleted", key)
    assert gone in texts(cases)


def test_a_key_with_a_filter_brings_back_no_hidden_and_deleted_mail_that_it_gives_as_new(cluster, cases):
    cluster.run("import", cases.name, "lay", "--create")
    [gone] = texts(cases)
    cases.write(patch=[{"id": gone, "set": {"privileged": True}}])
    cases.write(delete=[gone])
    command = ["import", cases.name, "lay", new_key(cluster, filter=UNMARKED)]
    for flags in [], ["--bring-back=deleted"]:
        assert "outside" in cluster.refuse(*command, *flags) and not texts(cases)


def test_what_a_key_is_told_of_deletions_depends_on_nothing_that_is_hidden(cluster, cases):
    def is_deleted(key, **attributes):
        sought = {"and": [{"eq": {name: value}} for name, value in attributes.items()]}
        headers = {"Authorization": f"Bearer {key.removeprefix('--key=')}"}
        url = f"{cluster.urls[0]}/v1/collections/{cases.name}/versions"
        answer = cluster.http.post(url, json={"ids": [], "since": 0, "deleted": sought}, headers=headers)
        return answer.json()["deleted"]

    cases.add_attributes({"note": "keyword"})
    key, reader = new_key(cluster, filter=UNMARKED), new_key(cluster, role="read")
    cases.write([{"id": "a", "note": "a", "privileged": True}, *({"id": id, "note": id} for id in "bcde")])
    cases.write([{"id": "d"}], delete=["a", "b", "e"])
    cluster.run("purge", cases.name, "e", "--yes")
    # The key could write a hidden document's id itself.
    cases.write([{"id": "a"}])
    assert [note for note in "abcdez" if is_deleted(reader, note=note)] == ["a", "b"]
    assert [note for note in "abcdez" if is_deleted(key, note=note)] == ["b"]
    cases.write(patch=[{"id": "c", "set": {"privileged": True}}])
    assert not is_deleted(key, note="c")
    for write in [{"delete": ["c"]}, {"upsert": [{"id": "c"}]}]:
        cases.write(write.get("upsert", []), delete=write.get("delete", []))
        assert all(is_deleted(key, note=note) for note in "abcdez") and not is_deleted(reader, note="z")


def import_as_one_document(cluster, cases, content, flags=(LAY,)):
    """A file in a maildir is read as older versions read any with a dot in its name."""
    for folder in ["cur", "new", "tmp"]:
        Path("box", folder).mkdir()
    Path("box/new/U.S. v. Lay").write_bytes(content)
    cluster.run("import", cases.name, "box", "--create", *flags)
    Path("box/tmp").rmdir()
    [whole] = texts(cases)
    return whole


@pytest.mark.parametrize("removal, count", [("deleted", 3), ("purged", 3), ("purged", 4)])
def test_a_mailbox_that_was_removed_as_one_document_stays_out(cluster, cases, removal, count):
    whole = import_as_one_document(cluster, cases, messages(range(3)))
    cases.write(delete=[whole]) if removal == "deleted" else cluster.run("purge", cases.name, whole, "--yes")
    Path("box/new/U.S. v. Lay").write_bytes(messages(range(count)))
    command = ["import", cases.name, "box", LAY, "--repeat", "--batch-size=2"]
    summary = json.loads(cluster.run(*command, "--rejects=rejects.jsonl", "--json"))
    assert not texts(cases) and summary["removed"] + len(rejects()) == count
    cluster.run(*command, "--bring-back", removal)
    assert len(texts(cases)) == count


def test_a_mailbox_that_was_deleted_as_one_document_stays_out_after_it_has_grown(cluster, cases):
    cases.write(delete=[import_as_one_document(cluster, cases, messages(range(3)))])
    Path("box/new/U.S. v. Lay").write_bytes(messages(range(4)))
    cluster.spawn("import", cases.name, "box", LAY, "--repeat", "--rejects=rejects.jsonl").communicate()
    assert not any("Number 0" in it for it in texts(cases).values())


@pytest.mark.parametrize(
    "flags",
    [[LAY], [], ["--rename=source=path"], ["--ignore=source"]],
    ids=["custodian", "plain", "renamed", "ignored"],
)
@pytest.mark.parametrize("start", [b"", ENVELOPE + b"X-Note: no message\n\n"], ids=["cut", "bad-start"])
def test_a_mailbox_that_was_deleted_as_one_document_stays_out_however_it_has_changed(
    cluster, cases, flags, start
):
    cases.write(delete=[import_as_one_document(cluster, cases, messages(range(3)), flags)])
    Path("box/new/U.S. v. Lay").write_bytes(start + messages([1, 2, 3]))
    command = ["import", cases.name, "box", *flags, "--batch-size=2", "--rejects=rejects.jsonl"]
    cluster.run(*command)
    assert not texts(cases) and sum("--bring-back deleted" in it["reason"] for it in rejects()) == 3
    cluster.run(*command, "--bring-back=deleted")
    assert len(texts(cases)) == 3


@pytest.mark.parametrize("removal", ["deleted", "purged"])
def test_a_removed_mailbox_stays_out_although_an_earlier_copy_of_it_is_left(cluster, cases, removal):
    earlier = import_as_one_document(cluster, cases, messages(range(2)))
    Path("box/tmp").mkdir()
    Path("box/new/U.S. v. Lay").write_bytes(messages(range(3)))
    cluster.run("import", cases.name, "box", LAY)
    Path("box/tmp").rmdir()
    [later] = texts(cases).keys() - {earlier}
    cases.write(delete=[later]) if removal == "deleted" else cluster.run("purge", cases.name, later, "--yes")
    Path("box/new/U.S. v. Lay").write_bytes(messages(range(4)))
    command = ["import", cases.name, "box", LAY, "--rejects=rejects.jsonl"]
    cluster.run(*command)
    flag = {"deleted": "--bring-back deleted", "purged": "--bring-back-untraceable"}[removal]
    assert texts(cases).keys() == {earlier} and flag in rejects()[-1]["reason"]
    cluster.run(*command, "--bring-back", removal)
    assert len(texts(cases)) == 4


def test_a_deleted_mailbox_stays_out_although_its_custodian_was_corrected(cluster, cases):
    whole = import_as_one_document(cluster, cases, messages(range(3)))
    cases.write(patch=[{"id": whole, "set": {"custodian": "Lay, Kenneth"}}])
    cases.write(delete=[whole])
    Path("box/new/U.S. v. Lay").write_bytes(messages(range(4)))
    assert "--bring-back deleted" in cluster.refuse("import", cases.name, "box", LAY) and not texts(cases)


def test_a_deleted_mailbox_keeps_out_none_of_another_name_or_custodian(cluster, cases):
    cases.write(delete=[import_as_one_document(cluster, cases, messages(range(3)))])
    cluster.run("import", cases.name, "box", "--set=custodian=skilling", new_key(cluster, filter=UNMARKED))
    Path("box/new/U.S. v. Lay").rename("box/new/U.S. v. Fastow")
    cluster.run("import", cases.name, "box", LAY)
    assert len(texts(cases)) == 6


@pytest.mark.parametrize("file", ["in.mbox", "in.eml"])
@pytest.mark.parametrize(
    "before, author, count",
    [(b"It is: ", b"", 1), (b"See ", b"", 1), (b"See ", b"From: ken@enron.com\n", 2)],
)
def test_an_envelope_pasted_into_a_plain_message_loses_no_words(cluster, cases, file, before, author, count):
    pasted = b"From raptor@enron.com Fri Dec  7 13:14:00 2001\nReceived: by chewco\n" + author
    Path(file).write_bytes(ENVELOPE + HEADERS + b"\nLook. " + before + pasted + b"\nWho sent it?\n")
    cluster.run("import", cases.name, file, "--create")
    assert all(texts(cases, text=word) for word in ["look", "raptor", "chewco", "who"])
    assert len(texts(cases)) == count


@pytest.mark.parametrize("file", ["in.mbox", "in.eml"])
def test_mail_pasted_into_a_plain_message_after_a_colon_is_set_aside_by_name(cluster, cases, file):
    pasted = b"From raptor@enron.com Fri Dec  7 13:14:00 2001\nReceived: by chewco\nFrom: ken@enron.com\n"
    Path(file).write_bytes(ENVELOPE + HEADERS + b"\nLook. It is: " + pasted + b"\nWho sent it?\n")
    said = cluster.refuse("import", cases.name, file, "--create")
    assert f"{file}#1" in said and "may begin another message" in said and not texts(cases)
    cluster.run("import", cases.name, file, "--create", "--rejects=rejects.jsonl")
    [reject] = rejects()
    assert reject["place"] == f"message {file}#1" and "From raptor@enron.com" in reject["reason"]
    assert not texts(cases)


@pytest.mark.parametrize("file", ["in.mbox", "in.eml"])
@pytest.mark.parametrize("is_joined", [False, True])
def test_an_envelope_pasted_into_a_part_cuts_off_no_attachment(cluster, cases, file, is_joined):
    body = b"\nThe raw header is: " + ENVELOPE + b"Received: by x\n\nWho sent it?"
    message = ENVELOPE + HEADERS + multipart(b"mixed", body, attached(b"text/plain", b"Shred"))
    Path(file).write_bytes(message.rstrip() + ENVELOPE + SECOND if is_joined else message)
    cluster.run("import", cases.name, file, "--create")
    [attachment] = texts(cases, filter={"eq": {"is_attachment": True}}).values()
    assert attachment.strip() == "Shred" and len(texts(cases)) == 2 + is_joined
    assert texts(cases, text="raw").keys() == texts(cases, text="who").keys()


@pytest.mark.parametrize("file", ["in.mbox", "U.S. v. Lay"])
@pytest.mark.parametrize(
    "joint",
    [
        b"\nLunch?" + ENVELOPE,
        b"\n<p>Lunch?</p>" + ENVELOPE,
        b"\nLunch? " + ENVELOPE + b"Message-ID: <2@x>\n",
        b"\nLunch?From counsel@firm.com\nMessage-ID: <2@x>\n",
        b"\nLunch?\n\n\xef\xbb\xbf" + ENVELOPE,
        b"X-Note: Lunch?" + ENVELOPE,
    ],
)
def test_an_envelope_at_the_end_of_a_line_begins_a_message(cluster, cases, file, joint):
    Path("box", file).write_bytes(ENVELOPE + HEADERS + joint + SECOND)
    cluster.run("import", cases.name, "box", "--create")
    [second] = texts(cases, filter={"eq": {"source": f"box/{file}#1.2"}}).values()
    assert "Privileged" in second and "Lunch" not in second
    assert sorted("Privileged" in it for it in texts(cases).values()) == [False, True]


def test_a_line_that_may_end_in_an_envelope_is_named(cluster, cases):
    Path("in.mbox").write_bytes(ENVELOPE + HEADERS + b"\nLunch? " + ENVELOPE + SECOND)
    assert "may begin another message" in cluster.refuse("import", cases.name, "in.mbox", "--create")


@pytest.mark.parametrize(
    "rest",
    [
        b"\n>" + ENVELOPE + b"Received: by x\n\nHello\n",
        b"\n> " + ENVELOPE + b"> From: counsel@firm.com\n> Subject: Advice\n",
        b"X-Note: (From ken@enron.com)\nMessage-ID: <2@x>\n\nHello\n",
        b"\nIt began with:" + ENVELOPE + b"and went on.\n",
    ],
)
def test_an_envelope_that_is_quoted_begins_no_message(cluster, cases, rest):
    Path("in.mbox").write_bytes(ENVELOPE + HEADERS + rest)
    cluster.run("import", cases.name, "in.mbox", "--create")
    assert len(texts(cases)) == 1


@pytest.mark.parametrize(
    "rest",
    [
        b"X-Mailbox-Line: " + ENVELOPE + b"Message-ID: <2@x>\n\nHello\n",
        b"\n--- Forwarded From Ken Lay on 7 Dec 2001 13:14 ---\n" + SECOND,
    ],
)
def test_an_envelope_that_may_be_quoted_begins_no_message_if_that_is_said(cluster, cases, rest):
    Path("in.mbox").write_bytes(ENVELOPE + HEADERS + rest)
    assert "--from-lines" in cluster.refuse("import", cases.name, "in.mbox", "--create")
    cluster.run("import", cases.name, "in.mbox", "--create", "--from-lines=text")
    assert len(texts(cases)) == 1


def test_a_repeat_names_a_document_that_holds_two_messages_and_brings_neither_back(cluster, cases):
    Path("in.mbox").write_bytes(ENVELOPE + HEADERS + b"\nLunch?" + ENVELOPE + SECOND)
    cluster.run("import", cases.name, "in.mbox", "--create")
    [(first, text)] = texts(cases, text="lunch").items()
    older = cluster.client().create_collection(f"{cases.name}-older")
    older.write([{"id": first, "text": f"{text} Privileged"}])
    command = ["import", older.name, "in.mbox", "--create", "--repeat"]
    assert f"{first} is in the collection, and differs in text" in cluster.refuse(*command)
    purged = cluster.client().create_collection(f"{cases.name}-purged")
    # The id that release 0.8.0 gave to the first message.
    first = "M-c3d0826e52698668b8853a11b397ecbb"
    purged.write([{"id": first, "text": f"{text} Privileged"}])
    cluster.run("purge", purged.name, first, "--yes")
    said = cluster.run("import", purged.name, "in.mbox", "--create", "--repeat", "--rejects=rejects.jsonl")
    assert "1 skipped as deleted or purged (see --bring-back), 1 set aside" in said
    assert not texts(purged)
