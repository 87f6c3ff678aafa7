"""A message stays the same document when a mail program changes its neighbours, its place or its flags."""

import os
import uuid
from pathlib import Path

import pytest
from blake3 import blake3

from support import Proxy
from test_import_again import new_key
from test_import_keeps_tags import mail, marked, texts  # noqa: F401
from test_import_loses_nothing import ENVELOPE, HEADERS, attached, multipart
from test_import_ordinary_files import save
from test_import_removed_mail import LAY, UNMARKED
from test_load_files import documents, kinds, rejects


def message(word, flags=b""):
    parts = multipart(b"mixed", b"\nIt is about " + word, attached(b"text/plain", b"More on " + word))
    return flags + HEADERS + b"Message-ID: <%s@x>\n" % word + parts


def mailbox(words, flags=b"", end=b"\n"):
    return b"\n".join(ENVELOPE + message(word, flags) for word in words.split()) + end


def numbered_id(source):
    """The id that release 0.7.0 gave to Lay's message with this `source`."""
    file, _, number = source.partition("#")
    content = Path(file).read_bytes().split(ENVELOPE)[int(number or 0)]
    fields = [content, source.encode(), b'{"custodian":"lay"}']
    return "M-" + blake3(b"".join(len(it).to_bytes(8, "little") + it for it in fields)).hexdigest()[:24]


@pytest.fixture(params=["own ids", "numbered ids"])
def reviewed(cluster, mail, request):  # noqa: F811
    """Imports a path, purges the family about the clawback, and marks that about advice."""

    def review(path):
        cluster.run("import", mail.name, path, "--create", LAY)
        cases = mail
        if request.param == "numbered ids":
            cases = cluster.client().create_collection(uuid.uuid4().hex, attributes=kinds(cluster, mail.name))
            for id, it in documents(cluster, mail.name).items():
                family = numbered_id(it["source"])
                cases.write([it | {"id": id.replace(it["family"], family), "family": family}])
        cases.write(patch=[{"id": id, "set": {"privileged": True}} for id in texts(cases, text="advice")])
        cluster.run("purge", cases.name, *texts(cases, text="clawback"), "--yes")
        return cases

    return review


@pytest.fixture
def is_numbered(request):
    return request.node.callspec.params["reviewed"] == "numbered ids"


#: Beside a purged id without a stem, all unknown mail is a bad record.
UNTRACEABLE = "--bring-back-untraceable"
ASIDE = "--rejects=rejects.jsonl"


def check_repeat(cluster, cases, path, messages, *flags):
    for _ in range(2):
        cluster.run("import", cases.name, path, LAY, *flags)
        assert not texts(cases, text="clawback") and set(texts(cases, text="advice")) == marked(cases)
        assert len(texts(cases)) == 2 * messages and len(marked(cases)) == 2


#: What a mailbox of `lunch advice clawback` has become, and how many messages the collection then has.
CHANGED = {
    "compacted": (mailbox(b"advice clawback", end=b""), 2),
    "grown": (mailbox(b"lunch advice clawback dinner"), 3),
    "sorted": (mailbox(b"dinner clawback lunch advice"), 3),
}


@pytest.mark.parametrize("flag", ["--repeat", "--replace"])
@pytest.mark.parametrize("change", CHANGED)
def test_a_message_is_known_whatever_its_neighbours(cluster, reviewed, change, flag, is_numbered):
    cases = reviewed(save("Inbox.mbox", mailbox(b"lunch advice clawback", end=b"")))
    content, messages = CHANGED[change]
    flags = (["--new-mail", UNTRACEABLE] if change == "grown" else [ASIDE]) * is_numbered
    messages -= is_numbered and change == "sorted"
    check_repeat(cluster, cases, save("Inbox.mbox", content), messages, flag, *flags)


@pytest.mark.parametrize(
    "before, after", [(b"", b"Status: RO\n"), (b"X-Mozilla-Status: 0000\n", b"X-Mozilla-Status: 0003\n")]
)
def test_a_message_is_known_after_it_has_been_read(cluster, reviewed, before, after, is_numbered):
    cases = reviewed(save("Inbox.mbox", mailbox(b"lunch advice clawback", before)))
    check_repeat(
        cluster, cases, save("Inbox.mbox", mailbox(b"advice clawback", after)), 2, *[ASIDE] * is_numbered
    )


def test_a_message_is_known_whatever_its_flags_were(cluster, reviewed, is_numbered):
    cases = reviewed(save("Inbox.mbox", mailbox(b"advice clawback", b"X-Keywords: todo\n")))
    check_repeat(
        cluster,
        cases,
        save("Inbox.mbox", mailbox(b"advice clawback", b"Status: RO\n")),
        1,
        *["--rejects=rejects.jsonl"] * is_numbered,
    )


NUMBERED = pytest.mark.parametrize("reviewed", ["numbered ids"], indirect=True)


@NUMBERED
def test_a_purged_message_stays_out_after_a_long_run_of_new_mail(cluster, reviewed):
    cases = reviewed(save("Inbox.mbox", mailbox(b"advice 1 2 3 4 5 6 clawback")))
    cases.write(delete=list(texts(cases, text="1 2 3 4 5 6")))
    save("Inbox.mbox", mailbox(b"advice a b c d e f g clawback"))
    assert UNTRACEABLE in cluster.refuse("import", cases.name, "Inbox.mbox", LAY)
    assert not texts(cases, text="clawback")


@NUMBERED
def test_a_purged_message_of_a_maildir_stays_out_whatever_its_flags_were(cluster, reviewed):
    save("Maildir/cur/advice:2,S", message(b"advice"))
    save("Maildir/cur/clawback:2,Sab", message(b"clawback"))
    cases = reviewed("Maildir")
    os.rename("Maildir/cur/clawback:2,Sab", "Maildir/cur/clawback:2,S")
    check_repeat(cluster, cases, "Maildir", 1, "--rejects=rejects.jsonl")


def test_another_mailbox_is_new_after_a_purge(cluster, reviewed, is_numbered):
    save("ken/Inbox.mbox", mailbox(b"advice clawback"))
    cases = reviewed("ken")
    save("ken/Sent.mbox", mailbox(b"golf"))
    assert not is_numbered or UNTRACEABLE in cluster.refuse("import", cases.name, "ken", LAY)
    check_repeat(cluster, cases, "ken", 2, *[UNTRACEABLE] * is_numbered)


def test_a_deleted_message_with_other_flags_holds_no_new_mail_back(cluster, mail):  # noqa: F811
    cluster.run("import", mail.name, save("Sent.mbox", mailbox(b"golf")), "--create", LAY)
    save("Inbox.mbox", mailbox(b"advice junk", b"X-Keywords: todo\n"))
    for source, word in [("Inbox.mbox#1", "advice"), ("Inbox.mbox#2", "junk")]:
        mail.write(
            [{"id": numbered_id(source), "source": source, "custodian": "lay", "message_id": f"{word}@x"}]
        )
    mail.write(delete=[numbered_id("Inbox.mbox#2")])
    save("Inbox.mbox", mailbox(b"junk dinner"))
    cluster.run("import", mail.name, "Inbox.mbox", LAY, "--rejects=rejects.jsonl")
    assert texts(mail, text="dinner") and not texts(mail, text="junk")


def test_a_message_is_known_after_it_has_moved_within_its_maildir(cluster, reviewed):
    for word in ["advice", "clawback"]:
        save(f"Maildir/new/{word}", message(word.encode()))
    cases = reviewed("Maildir")
    for word in ["advice", "clawback"]:
        os.renames(f"Maildir/new/{word}", f"Maildir/cur/{word}:2,RS")
    check_repeat(cluster, cases, "Maildir", 1)


def test_a_mailbox_is_known_when_its_folder_is_given(cluster, reviewed):
    cases = reviewed(save("Inbox.mbox", mailbox(b"lunch advice clawback")))
    save("ken/Inbox.mbox", mailbox(b"advice clawback"))
    assert "ken/Inbox.mbox#" in cluster.refuse("import", cases.name, "ken", LAY)
    check_repeat(cluster, cases, "ken", 2, ASIDE)


def test_equal_messages_of_one_mailbox_stay_apart(cluster, reviewed, request):
    cases = reviewed(save("Inbox.mbox", mailbox(b"lunch lunch advice clawback")))
    flags = ["--new-mail", UNTRACEABLE] * (request.node.callspec.params["reviewed"] == "numbered ids")
    check_repeat(cluster, cases, save("Inbox.mbox", mailbox(b"lunch advice lunch clawback lunch")), 4, *flags)


def test_a_message_that_now_gets_a_date_is_not_doubled(cluster, mail):  # noqa: F811
    content = ENVELOPE + b"Message-ID: <a@x>\nDate: 7 Dec 2001 10:00 IST\n\nHold\n"
    words = ["import", mail.name, save("Inbox.mbox", content), LAY, "--create"]
    cluster.run(*words, "--read-as=sent:IST=")
    [held] = documents(cluster, mail.name).values()
    older = cluster.client().create_collection(uuid.uuid4().hex, attributes=kinds(cluster, mail.name))
    older.write([held | {"id": "M-" + "0" * 24}])
    assert "may be the message" in cluster.refuse(
        "import", older.name, *words[2:], "--read-as=sent:IST=+05:30"
    )


def test_a_renamed_mailbox_brings_no_purged_mail_back(cluster, reviewed):
    cases = reviewed(save("Inbox.mbox", mailbox(b"advice clawback")))
    cluster.run("import", cases.name, save("Old.mbox", mailbox(b"clawback")), LAY, "--rejects=rejects.jsonl")
    assert not texts(cases, text="clawback")


@pytest.mark.parametrize("kept", [range(60), range(45, 60)], ids=["whole", "compacted"])
def test_a_renamed_mailbox_adds_all_but_its_purged_mail(cluster, reviewed, kept, is_numbered):
    words = [b"%d" % it for it in range(57)] + [b"advice", b"clawback", b"last"]
    cases = reviewed(save("Inbox.mbox", mailbox(b" ".join(words))))
    save("Old.mbox", mailbox(b" ".join(words[it] for it in kept)))
    if is_numbered:
        assert UNTRACEABLE in cluster.refuse("import", cases.name, "Old.mbox", LAY)
        assert not texts(cases, text="clawback")
    for flags in [[], ["--new-mail", "--replace"]] * (not is_numbered):
        assert "2 skipped as deleted or purged" in cluster.run("import", cases.name, "Old.mbox", LAY, *flags)
        assert not texts(cases, text="clawback")
        assert len(documents(cluster, cases.name)) == 2 * (59 + len(kept) - 1)
    cluster.run("import", cases.name, "Old.mbox", LAY, "--bring-back=purged")
    assert len(texts(cases, text="clawback")) == 2


@pytest.mark.parametrize("file", ["ken/cur/%s:2,S", "ken/Inbox/%s.eml"])
def test_a_renamed_folder_brings_no_purged_mail_back(cluster, reviewed, file, is_numbered):
    for word in ["advice", "clawback"]:
        save(file % word, message(word.encode()))
    cases = reviewed("ken")
    os.rename("ken", "ken (copy)")
    cluster.run("import", cases.name, "ken (copy)", LAY, *[ASIDE] * is_numbered)
    assert not texts(cases, text="clawback")


def test_a_renamed_mailbox_brings_no_purged_attachment_back(cluster, reviewed, is_numbered):
    cases = reviewed(save("Inbox.mbox", mailbox(b"advice clawback lunch golf")))
    cluster.run("purge", cases.name, max(texts(cases, text="lunch")), "--yes")
    cases.write(delete=list(texts(cases, text="golf")))
    for _ in range(2):
        cluster.run(
            "import", cases.name, save("Old.mbox", mailbox(b"lunch golf")), LAY, *[ASIDE] * is_numbered
        )
        assert [id.count(".") for id in texts(cases, text="lunch")] == [0] * (2 - is_numbered)
        assert len(texts(cases, text="golf")) == 2 * (not is_numbered)


def test_a_copy_of_purged_mail_is_named_if_it_may_be_another_custodians(cluster, mail):  # noqa: F811
    cluster.run("import", mail.name, save("lay.mbox", mailbox(b"advice clawback")), "--create")
    cluster.run("purge", mail.name, *texts(mail, text="clawback"), "--yes")
    words = ["import", mail.name, save("skilling.mbox", mailbox(b"golf clawback")), "--create"]
    assert "skilling.mbox#2: it was purged as" in cluster.refuse(*words)
    assert "--bring-back purged" in cluster.refuse(*words, "--set=custodian=skilling", "--new-mail")
    cluster.run(*words, "--set=custodian=skilling", "--bring-back=purged")
    assert len(texts(mail)) == 6


def test_a_mailbox_that_was_purged_whole_stays_out_under_another_name(cluster, mail):  # noqa: F811
    cluster.run("import", mail.name, save("Inbox.mbox", mailbox(b"clawback")), "--create", LAY)
    cluster.run("purge", mail.name, *texts(mail), "--yes")
    cluster.run("import", mail.name, save("Old.mbox", mailbox(b"clawback")), LAY, "--rejects=rejects.jsonl")
    assert not texts(mail)


def test_a_purged_file_of_one_message_stays_out_under_another_name(cluster, mail):  # noqa: F811
    cluster.run("import", mail.name, save("a.eml", message(b"clawback")), "--create", LAY)
    cluster.run("purge", mail.name, *texts(mail), "--yes")
    cluster.run("import", mail.name, save("b.eml", message(b"clawback")), LAY, "--rejects=rejects.jsonl")
    assert not texts(mail)


def test_a_purged_message_stays_out_although_an_older_document_has_its_number(cluster, reviewed, is_numbered):
    cases = reviewed(save("Inbox.mbox", mailbox(b"lunch advice clawback")))
    cases.write([{"id": "M-" + digit * 24, "source": "Inbox.mbox#3", "custodian": "lay"} for digit in "01"])
    check_repeat(cluster, cases, save("Inbox.mbox", mailbox(b"advice clawback")), 3, *[ASIDE] * is_numbered)


def test_the_same_mailbox_is_new_to_another_matter(cluster, reviewed):
    cases = reviewed(save("Inbox.mbox", mailbox(b"advice clawback")))
    words = ["import", cases.name, "Inbox.mbox", LAY, "--create", "--set=matter=2", "--kind=matter=integer"]
    assert "purged" in cluster.refuse(*words)
    cluster.run(*words, "--bring-back=purged")
    assert len(texts(cases, filter={"eq": {"matter": 2}})) == 4


def test_a_message_that_only_resembles_a_document_is_imported_or_named(cluster, reviewed):
    cases = reviewed(save("Inbox.mbox", mailbox(b"advice clawback")))
    save("Inbox.mbox", mailbox(b"advice").replace(b"filename=memo", b"filename=other"))
    cluster.run("import", cases.name, "Inbox.mbox", LAY, "--rejects=rejects.jsonl")
    assert len(texts(cases)) + len(rejects()) == 4


def test_another_custodians_mailbox_of_the_same_name_holds_no_copy_back(cluster, mail):  # noqa: F811
    cluster.run("import", mail.name, save("Inbox.mbox", mailbox(b"memo")), "--create")
    save("ken/Inbox.mbox", mailbox(b"golf memo"))
    assert "--set custodian=" in cluster.refuse("import", mail.name, "ken", "--repeat")
    cluster.run("import", mail.name, "ken", "--new-mail")
    assert len(texts(mail)) == 6


def test_an_attached_message_that_was_purged_as_a_document_of_its_own_stays_out(cluster, mail):  # noqa: F811
    inner = b"Content-Type: message/rfc822\n\n" + ENVELOPE + HEADERS + b"\nSecret"
    save("Inbox.mbox", ENVELOPE + HEADERS + multipart(b"mixed", b"\nSee this.", inner))
    mail.write([{"id": numbered_id("Inbox.mbox#2")}])
    cluster.run("purge", mail.name, *texts(mail), "--yes")
    cluster.run("import", mail.name, "Inbox.mbox", LAY, "--create", "--replace", "--rejects=rejects.jsonl")
    assert not texts(mail) and "a message within it" in rejects()[0]["reason"]


@NUMBERED
def test_a_mailbox_that_was_purged_whole_stays_out_whatever_its_flags_were(cluster, reviewed):
    save("ken/Sent.mbox", mailbox(b"advice"))
    save("ken/Inbox.mbox", mailbox(b"clawback", b"X-Keywords: todo\n"))
    cases = reviewed("ken")
    save("ken/Inbox.mbox", mailbox(b"clawback"))
    check_repeat(cluster, cases, "ken", 1, "--rejects=rejects.jsonl")


def test_a_filtered_key_sets_aside_the_mail_that_may_have_been_purged(cluster, reviewed):
    cases = reviewed(save("Inbox.mbox", mailbox(b"lunch advice clawback")))
    file, key = save("Old.mbox", mailbox(b"golf advice clawback lunch")), new_key(cluster, filter=UNMARKED)
    cluster.run("import", cases.name, file, LAY, key, ASIDE)
    assert not texts(cases, text="clawback") and len(rejects()) == 8
    assert all("key without a filter" in it["reason"] for it in rejects())
    words = ["import", cases.name, LAY, "--new-mail", UNTRACEABLE]
    assert "key without a filter" in cluster.refuse(*words, save("Sent.mbox", mailbox(b"golf clawback")), key)
    cluster.run(*words, save("Sent.mbox", mailbox(b"golf")))
    assert texts(cases, text="golf") and not texts(cases, text="clawback")


@pytest.mark.parametrize("flags", [[], ["--replace"]])
@pytest.mark.parametrize("kind", [b"application/pdf", b"text/plain; charset=x-unknown"])
def test_mail_that_comes_again_keeps_a_text_that_another_tool_has_extracted(cluster, mail, flags, kind):  # noqa: F811
    parts = multipart(b"mixed", b"\nSee this", attached(kind, b"\xe0\xff\x81 zz"))
    cluster.run("import", mail.name, save("Inbox.mbox", ENVELOPE + HEADERS + parts), "--create", LAY)
    [pdf] = texts(mail, filter={"eq": {"text_missing": True}})
    cluster.run("import", mail.name, save("ocr.csv", f"id,text\n{pdf},rig the bids\n"), "--replace")
    cluster.run("import", mail.name, "Inbox.mbox", LAY, *flags)
    assert documents(cluster, mail.name)[pdf]["text"] == "rig the bids"


def test_a_replacement_refills_an_emptied_text_only_if_it_is_told_to(cluster, mail):  # noqa: F811
    content = (
        ENVELOPE + HEADERS + b"Content-Type: text/plain; charset=utf-8\n\nShred the ledgers \xff today\n"
    )
    cluster.run("import", mail.name, save("Inbox.mbox", content), "--create", LAY)
    [id] = texts(mail, filter={"eq": {"text_missing": True}})
    cluster.run("import", mail.name, save("overlay.csv", f"id,text\n{id},\n"), "--replace")
    assert not texts(mail, text="ledgers")
    cluster.run("import", mail.name, "Inbox.mbox", LAY, "--replace", ASIDE)
    assert not texts(mail, text="ledgers") and "--override text" in rejects()[0]["reason"]
    cluster.run("import", mail.name, "Inbox.mbox", LAY, "--replace", "--override=text")
    assert list(texts(mail, text="ledgers")) == [id]


@pytest.mark.parametrize(
    "flags", [[LAY, "--set=batch=feb"], ["--set=custodian=lay ", "--replace"], ["--repeat"]], ids=str
)
@pytest.mark.parametrize("file", ["ken/Inbox.mbox", "ken/cur/%s:2,S", "ken/%s.eml"])
def test_the_same_mail_with_other_values_of_set_is_refused(cluster, reviewed, file, flags):
    if "%s" in file:
        for word in ["advice", "clawback"]:
            save(file % word, message(word.encode()))
    else:
        save(file, mailbox(b"advice clawback"))
    cases = reviewed("ken")
    before = texts(cases)
    assert "--set" in cluster.refuse("import", cases.name, "ken", "--create", *flags)
    cluster.run("import", cases.name, "ken", "--create", "--rejects=rejects.jsonl", *flags)
    assert len(rejects()) == 4
    assert texts(cases) == before


def test_mail_with_other_values_of_set_needs_to_be_called_new_only_once(cluster, reviewed):
    cases = reviewed(save("Inbox.mbox", mailbox(b"advice clawback")))
    save("Inbox.mbox", mailbox(b"advice"))
    for flags in [["--new-mail", UNTRACEABLE], []]:
        cluster.run("import", cases.name, "Inbox.mbox", "--create", LAY, "--set=batch=feb", *flags)
        assert len(texts(cases)) == 4


def test_mail_that_the_same_import_adds_meanwhile_is_not_refused(cluster, mail):  # noqa: F811
    cluster.run("import", mail.name, save("Sent.mbox", mailbox(b"golf")), "--create", LAY)
    words = ["import", mail.name, save("Inbox.mbox", mailbox(b"lunch")), LAY]
    rivals = [[*words, "--progress=rival.progress"]]

    def overtake(_, request, answer):
        if rivals and request.get("dry_run") and any("." in it["id"] for it in request["documents"]):
            cluster.run(*rivals.pop())
        return answer

    with Proxy(cluster, overtake) as proxy:
        cluster.run(*words, "--url", proxy.url)
    assert not rivals and len(texts(mail)) == 4


@pytest.mark.parametrize("change", ["a part came first", "another folder", "a first custodian"])
def test_purged_mail_stays_out_whatever_changes_beside_set(cluster, mail, change):  # noqa: F811
    file, words = save("ken/Inbox.mbox", mailbox(b"lunch clawback")), ["import", mail.name, "--create"]
    cluster.run(
        *words, "ken" if change == "another folder" else file, *[LAY] * (change != "a first custodian")
    )
    cluster.run("purge", mail.name, *texts(mail, text="clawback"), "--yes")
    for content in [b"golf"] * (change == "a part came first") + [b"lunch clawback golf"]:
        cluster.run(*words, save(file, mailbox(content)), LAY, "--set=batch=feb", "--rejects=rejects.jsonl")
    assert not texts(mail, text="clawback")


def test_purged_mail_stays_out_if_a_value_is_left_out_and_a_part_came_first(cluster, mail):  # noqa: F811
    words = ["import", mail.name, "Inbox.mbox", "--create", LAY, "--rejects=rejects.jsonl"]
    save("Inbox.mbox", mailbox(b"lunch clawback"))
    cluster.run(*words, "--set=batch=jan")
    cluster.run("purge", mail.name, *texts(mail, text="clawback"), "--yes")
    for content in [b"golf", b"lunch clawback golf"]:
        save("Inbox.mbox", mailbox(content))
        cluster.run(*words)
    assert not texts(mail, text="clawback")


@pytest.mark.parametrize(
    "reviewed, is_filtered", [("numbered ids", False), ("own ids", True)], indirect=["reviewed"]
)
def test_new_mail_in_a_renamed_mailbox_brings_no_purged_mail_with_it(cluster, reviewed, is_filtered):
    held = reviewed(save("Inbox.mbox", mailbox(b"lunch advice clawback")))
    flags = [LAY, ASIDE, "--new-mail", UNTRACEABLE, *[new_key(cluster, filter=UNMARKED)] * is_filtered]
    cluster.run("import", held.name, save("Old.mbox", mailbox(b"golf advice clawback lunch")), *flags)
    assert not texts(held, text="clawback")
    assert bool(texts(held, text="golf")) != is_filtered


@NUMBERED
def test_new_mail_brings_no_purged_mail_from_a_mailbox_without_a_trace(cluster, reviewed):
    held = reviewed(save("Inbox.mbox", mailbox(b"lunch advice clawback")))
    cluster.run("import", held.name, save("Old.mbox", mailbox(b"golf clawback")), LAY, ASIDE, "--new-mail")
    assert not texts(held, text="clawback")
