"""A thread depends on its message alone, and a whole conversation is found when it is asked for."""

import json
import re
from pathlib import Path

import pytest

from support import Proxy
from test_import_again import new_key
from test_import_ordinary_files import Importer, save
from test_load_files import documents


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


def without_reply_headers(ids):
    return re.sub(r"Deal\n(.*\n)In-Reply-To.*\n", r"RE: Deal\n\1", mailbox(ids))


def read_each(into, mailboxes, *flags, content=mailbox):
    for ids in mailboxes.split():
        found = into.read("in.mbox", content(ids), f"--set=custodian={ids}", *flags)
    return found


def conversation(into, id, *flags):
    Path("out.jsonl").unlink(missing_ok=True)
    into.cluster.run("export", into.name, "--conversation", id, "-o", "out.jsonl", *flags)
    return frozenset(json.loads(line)["id"] for line in Path("out.jsonl").read_text().splitlines())


def conversations(into):
    """The first letters of the Message-IDs in each. Every message is in just one."""
    found = documents(into.cluster, into.name)
    groups = {conversation(into, id) for id, it in found.items() if not it["is_attachment"]}
    assert sorted(id for group in groups for id in group) == sorted(found)
    return sorted("".join(sorted(found[id].get("message_id", "")[:1] for id in group)) for group in groups)


@pytest.mark.parametrize("content", [mailbox, without_reply_headers])
@pytest.mark.parametrize("flags", [[], ["--cluster-by=custodian"]])
def test_the_order_of_imports_changes_no_document(cluster, flags, content):
    orders = ["a d abc c", "c abc d a", "abc a c d"]
    imports = [Importer(cluster) for _ in orders]
    first, *others = [read_each(*it, *flags, content=content) for it in zip(imports, orders, strict=True)]
    assert all(it == first for it in others)
    assert conversations(imports[0]) == ["aabccd"]


def test_a_conversation_grows_and_is_found_at_any_snapshot(into):
    [id, *_] = early = read_each(into, "a")
    read_each(into, "d")
    assert conversations(into) == ["a", "d"]
    snapshot = json.loads(into.cluster.run("search", into.name, "--json"))["snapshot"]
    read_each(into, "bc")
    assert conversations(into) == ["abcd"]
    assert conversation(into, id, f"--snapshot={snapshot}") == early.keys()
    assert "no such mail" in into.cluster.refuse("search", into.name, "--conversation=M-1")


def test_a_conversation_is_not_followed_through_another_matter(into):
    into.read("in.mbox", mailbox("abcd"), "--set=matter=one", "--cluster-by=matter")
    found = into.read("in.mbox", mailbox("ad"), "--set=matter=two")
    id = next(id for id, it in found.items() if it["matter"] == "two")
    key = new_key(into.cluster, role="read", collections=[into.name], scopes=["two"])
    assert len(conversation(into, id, "--scope=two", key)) == 2


def save_mail(file, **subjects):
    envelope = "From a@x.com Fri Dec  7 10:00:00 2001\nFrom: a@x.com\n"
    return save(
        file,
        "".join(f"{envelope}Message-ID: <{id}@x>\nSubject: {it}\n\n{id}\n\n" for id, it in subjects.items()),
    )


def conversations_after(into, *imports):
    for number, subjects in enumerate(imports):
        into.read(save_mail(f"{number}.mbox", **subjects))
    return conversations(into)


def test_a_shared_subject_joins_only_what_a_reply_without_headers_may_answer(cluster):
    replies = {"b": "RE: Lunch\nReferences: <a@x>", "y": "RE: Lunch\nReferences: <x@x>"}
    assert conversations_after(Importer(cluster), {"a": "Lunch", "x": "Lunch"}, replies) == ["ab", "xy"]
    odd = 'Bob\'s "Q3*" (价格) AND 1.5?'
    imports = [{"a": odd, "x": "Bob's"}, {"b": f"RE: Fwd:  {odd.upper()}", "c": "Re:", "d": "Re:"}]
    assert conversations_after(Importer(cluster), *imports) == ["ab", "c", "d", "x"]


def test_a_first_message_that_came_alone_is_in_the_conversation_of_its_subject(into):
    read_each(into, "a ab", content=without_reply_headers)
    assert conversations(into) == ["aab"]


def test_a_copy_gets_its_originals_thread_beside_a_reply_without_headers(into):
    lay, kean = {"a": "Deal", "c": "RE: Deal\nReferences: <a@x>"}, {"a": "Deal", "b": "RE: Deal"}
    assert conversations_after(into, lay, kean) == ["aabc"]
    found = documents(into.cluster, into.name).values()
    assert {it["thread"] for it in found if it["message_id"] != "b@x"} == {"a@x"}


def test_replies_that_name_only_their_parents_are_one_conversation(into):
    parents = {"d": "c", "b": "a", "c": "b", "x": "y", "y": "x"}
    replies = {id: f"About {id}\nIn-Reply-To: <{parent}@x>" for id, parent in parents.items()}
    assert conversations_after(into, {"a": "Deal"} | replies) == ["abcd", "xy"]


def test_a_collapse_by_thread_hides_no_unrelated_mail(into):
    to_bob = "To: bob@y.com\nIn-Reply-To: Message from Bob <bob@y.com> of Friday"
    subjects = {
        "a": "Update",
        "b": "Update",
        "c": "RE: Update",
        "d": f"One\n{to_bob} <1@y>",
        "e": f"Two\n{to_bob} <2@y>",
        "f": f"Three\n{to_bob}",
        "g": f"Four\n{to_bob}",
        "h": "Five\nIn-Reply-To: Your message of Friday",
        "i": "Six\nIn-Reply-To: Your message of Friday",
        "j": "Seven\nReferences: <>",
        "k": "Eight\nReferences: <>",
    }
    into.read(save_mail("in.mbox", **subjects))
    assert "11 of 11" in into.cluster.run("export", into.name, "--collapse=thread", "-o", "out.jsonl")


def test_copies_without_a_message_id_share_a_thread(into):
    found = read_each(into, "lay kean", content=lambda _: mailbox("a").replace("Message-ID", "X-Note"))
    assert len(found) == 4 and len({it["thread"] for it in found.values()}) == 1


def test_replacing_one_mailbox_of_two_changes_nothing(into):
    files = [save_mail("Inbox.mbox", a="Deal"), save_mail("Sent.mbox", b="RE: Deal")]
    before = into.read(files[0], None, files[1])
    assert [into.read(file, None, "--replace") for file in files] == [before, before]


def test_imports_that_run_at_the_same_time_give_copies_one_thread(into):
    read_each(into, "z")
    rivals = [["import", into.name, save("lay.mbox", mailbox("abc")), "--set=custodian=lay"]]

    def overtake(path, _, answer):
        if rivals and path.endswith("/search"):
            into.cluster.run(*rivals.pop())
        return answer

    with Proxy(into.cluster, overtake) as proxy:
        found = read_each(into, "c", "--url", proxy.url).values()
    assert not rivals and [it["thread"] for it in found if it.get("message_id") == "c@x"] == ["b@x"] * 2


@pytest.mark.parametrize(
    "subject, expected",
    [("[Zeta] Report", ["a", "b"]), ("[Acme] Re: Report", ["ab"]), ("Re: [Acme] Report", ["ab"])],
)
def test_a_tag_in_a_subject_makes_no_reply(into, subject, expected):
    assert conversations_after(into, {"a": "[Acme] Report", "b": subject}) == expected


def test_a_conversation_is_found_although_a_word_of_its_subject_is_no_token(into):
    assert conversations_after(into, {"a": "عقد ـ بيع", "b": "Re: عقد ـ بيع", "c": "ـ"}) == ["ab", "c"]


@pytest.mark.parametrize(
    "headers",
    ["<absent@x> <a@x>\nIn-Reply-To: <a@x>", "<absent@x>\nIn-Reply-To: <a@x>", "<absent@x> <a@x> <gone@x>"],
)
def test_a_conversation_has_the_parent_of_a_reply_whose_references_are_trimmed(into, headers):
    start = "From a@x.com Fri Dec  7 10:00:00 2001\nFrom: a@x.com\nSubject: Re: Deal\nMessage-ID: "
    references = {"a": "<root@x>", "b": headers, "other": "<elsewhere@x>"}
    content = "".join(f"{start}<{id}@x>\nReferences: {it}\n\nHello\n\n" for id, it in references.items())
    ids = {it["message_id"]: id for id, it in into.read("in.mbox", content).items()}
    assert conversation(into, ids["a@x"]) == conversation(into, ids["b@x"]) == {ids["a@x"], ids["b@x"]}


@pytest.mark.parametrize(
    "first, reply",
    [
        ("Deal", "Other\nIn-Reply-To: =?utf-8?q?=3Ca=40x=3E?="),
        ("Deal", "Other\nIn-Reply-To: <a@x> (message from Legal <legal@x> on Friday)"),
        ("Re: Deal\nIn-Reply-To: <absent@x>", "RE: Deal"),
        ("Deal", "=?utf-8?B?562U5aSNOg==?= Deal"),
        ("Deal", "Re: Deal\nIn-Reply-To: <null>"),
    ],
)
def test_a_conversation_has_a_reply_of_any_form_and_no_stranger(into, first, reply):
    strangers = {"x": "Re: One\nIn-Reply-To: <null>", "y": "Re: Two\nIn-Reply-To: <z@x> (from <legal@x>)"}
    assert conversations_after(into, {"a": first, "b": reply} | strangers) == ["ab", "x", "y"]
