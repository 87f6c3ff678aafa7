"""A thread has one name, however its messages are spread over imports."""

import re

import pytest

from support import Proxy
from test_import_again import new_key
from test_import_ordinary_files import Importer, save


@pytest.fixture
def into(cluster):
    return Importer(cluster)


def mailbox(ids):
    """Each message answers that of the letter before its own, and has an attachment."""
    messages = []
    for id in ids:
        reply = f"In-Reply-To: <{chr(ord(id) - 1)}@x>\n" * (id != "a")
        headers = f"From: a@x.com\nSubject: Deal\nMessage-ID: <{id}@x>\n{reply}Content-Type: image/png\n"
        messages.append(f"From a@x.com Fri Dec  7 10:00:00 2001\n{headers}\n{id}\n\n")
    return "".join(messages)


def read_each(into, mailboxes, *flags):
    for ids in mailboxes.split():
        found = into.read("in.mbox", mailbox(ids), f"--set=custodian={ids}", *flags)
    return found.values()


@pytest.mark.parametrize("flags", [[], ["--cluster-by=custodian"]])
@pytest.mark.parametrize("mailboxes", ["abc c", "c abc", "ab c", "d abc"])
def test_two_custodians_copies_of_a_message_are_in_one_thread(into, mailboxes, flags):
    assert len({it["thread"] for it in read_each(into, mailboxes, *flags)}) == 1


def test_copies_stay_together_although_the_collection_has_their_thread_in_pieces(into):
    messages = [it for it in read_each(into, "a d abcd") if not it["is_attachment"]]
    assert len({(it["message_id"], it["thread"]) for it in messages}) == 4


def test_a_replacement_joins_the_pieces_of_a_thread(into):
    for ids, flags in [("a", []), ("d", []), ("abcd", ["--replace"])]:
        found = into.read("in.mbox", mailbox(ids), *flags)
    assert {it["thread"] for it in found.values()} == {"a@x"}


def test_a_thread_gets_no_name_from_another_matter(into):
    into.read("in.mbox", mailbox("abc"), "--set=matter=one", "--cluster-by=matter")
    found = into.read("in.mbox", mailbox("c"), "--set=matter=two").values()
    assert {it["thread"] for it in found if it["matter"] == "two"} == {"b@x"}


def test_a_key_with_scopes_finds_threads_in_all_of_them(into):
    read_each(into, "abc", "--cluster-by=custodian")
    key = new_key(into.cluster, collections=[into.name], scopes=["abc", "c"])
    assert {it["thread"] for it in read_each(into, "c", key)} == {"a@x"}


def test_a_replacement_splits_no_thread(into):
    read_each(into, "a d abcd")
    assert (
        len({it["thread"] for it in read_each(into, "abcd", "--replace") if it["custodian"] == "abcd"}) == 1
    )


def without_reply_headers(into, mailboxes):
    for ids in mailboxes.split():
        content = re.sub(r"Deal\n(.*\n)In-Reply-To.*\n", r"RE: Deal\n\1", mailbox(ids))
        found = into.read("in.mbox", content, f"--set=custodian={ids}")
    return [it for it in found.values() if not it["is_attachment"]]


def test_replies_without_headers_share_a_thread_across_imports(into):
    assert (
        len({it["thread"] for it in without_reply_headers(into, "a ab c abc") if it["custodian"] != "a"}) == 1
    )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: see docs/known-issues.md")
def test_a_first_message_that_came_alone_is_in_the_thread_of_its_subject(into):
    assert len({it["thread"] for it in without_reply_headers(into, "a ab")}) == 1


def save_mail(file, **subjects):
    envelope = "From a@x.com Fri Dec  7 10:00:00 2001\nFrom: a@x.com\n"
    return save(
        file,
        "".join(f"{envelope}Message-ID: <{id}@x>\nSubject: {it}\n\n{id}\n\n" for id, it in subjects.items()),
    )


def threads_after(into, *imports):
    for number, subjects in enumerate(imports):
        found = into.read(save_mail(f"{number}.mbox", **subjects)).values()
    members = lambda thread: "".join(sorted(it["message_id"][0] for it in found if it["thread"] == thread))  # noqa: E731
    return sorted(map(members, {it["thread"] for it in found}))


def test_a_shared_subject_neither_merges_conversations_nor_parts_replies(cluster):
    replies = {"b": "RE: Lunch\nReferences: <a@x>", "y": "RE: Lunch\nReferences: <x@x>"}
    imports = [{"z": "RE: Lunch"}, {"a": "Lunch", "x": "Lunch"}, replies]
    assert threads_after(Importer(cluster), *imports) == ["ab", "xy", "z"]
    imports = [{"a": "Lunch"}, {"b": "RE: Lunch"}, {"x": "Lunch", "y": replies["y"]}, {"c": "RE: Lunch"}]
    assert any("bc" in it for it in threads_after(Importer(cluster), *imports))


def test_replies_stay_together_if_their_subject_leads_to_no_single_thread(cluster):
    replies = [{"c": "RE: Lunch"}, {"d": "RE: Lunch"}]
    assert threads_after(Importer(cluster), {"a": "Lunch", "b": "Lunch"}, *replies) == ["a", "b", "cd"]
    assert threads_after(Importer(cluster), {"a": "Hi"}, {"b": "RE: ???"}, {"c": "RE: ???"}) == ["a", "bc"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: see docs/known-issues.md")
def test_a_copy_gets_its_originals_thread_beside_a_reply_without_headers(into):
    lay, kean = {"a": "Deal", "c": "RE: Deal\nReferences: <a@x>"}, {"a": "Deal", "b": "RE: Deal"}
    assert threads_after(into, lay, kean) == ["aabc"]


def test_replacing_one_mailbox_of_two_splits_no_subjects_thread(into):
    files = [save_mail("Inbox.mbox", a="Deal"), save_mail("Sent.mbox", b="RE: Deal")]
    before = into.read(files[0], None, files[1])
    assert [into.read(file, None, "--replace") for file in files] == [before, before]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: see docs/known-issues.md")
def test_imports_that_run_at_the_same_time_give_copies_one_thread(into):
    read_each(into, "z")
    rivals = [["import", into.name, save("lay.mbox", mailbox("abc")), "--set=custodian=lay"]]

    def overtake(_, request, answer):
        if rivals and "thread" in request.get("attributes", []):
            into.cluster.run(*rivals.pop())
        return answer

    with Proxy(into.cluster, overtake) as proxy:
        found = read_each(into, "c", "--url", proxy.url)
    assert len({it["thread"] for it in found if it.get("message_id") == "c@x"}) == 1
