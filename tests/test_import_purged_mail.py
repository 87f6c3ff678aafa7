"""No form of a mailbox brings purged mail back or doubles stored mail, by any key and at any moment."""

import base64
import json
import threading
from types import SimpleNamespace

import httpx
import pytest

import tideline
from known_issues import KNOWN_ISSUE, promise
from support import PROGRAM, TIMEOUT_S, Cluster, Proxy, eventually
from test_import_again import new_key
from test_import_changed_mailboxes import ASIDE
from test_import_keeps_tags import texts
from test_import_ordinary_files import Importer, save
from test_import_removed_mail import LAY, UNMARKED
from test_load_files import documents, rejects
from test_meaning import endpoint, node  # noqa: F401
from test_sign_on import own_firm  # noqa: F401

ENVELOPE = "From a@x.com Fri Dec  7 10:00:00 2001\n"
ACME = "--set=matter=acme"


def message(word, boundary="b", first="", body="\nAbout {}"):
    headers = f"From: a@x.com\nMessage-ID: <{word}@x>\nContent-Type: multipart/mixed; boundary={boundary}\n"
    parts = [body.format(word), f"Content-Type: text/plain; name=a.txt\n\nMore on {word} attached"]
    return f"{first}{headers}\n" + "".join(f"--{boundary}\n{it}\n" for it in parts) + f"--{boundary}--\n"


def in_base64(word):
    text = base64.b64encode(f"About {word}".encode()).decode()
    return message(word, body=f"Content-Transfer-Encoding: base64\n\n{text}")


def in_emlx(word, flags):
    return f"{len(message(word)):<10}\n{message(word)}<plist><integer>{flags}</integer></plist>\n"


#: Each writes a message as it is in the first delivery, or in a later one.
FORMS = {
    "same.mbox": lambda word, run: message(word),
    "flags.mbox": lambda word, run: message(word, first=f"X-Mozilla-Status: 000{run}\n"),
    "boundary.mbox": lambda word, run: message(word, boundary=f"run{run}"),
    "header.mbox": lambda word, run: message(word, first=f"X-Account-Key: account{run}\n"),
    "encoding.mbox": lambda word, run: in_base64(word) if run else message(word),
    "envelope.mbox": lambda word, run: message(word, first=f">{ENVELOPE}X-Mozilla-Status: 000{run}\n"),
    "apple/{}.emlx": in_emlx,
    "saved/{}.eml": lambda word, run: message(word, boundary=f"run{run}"),
    "maildir/cur/{}:2,": lambda word, run: message(word, first=f"Received: by host{run}\n"),
}


def deliver(folder, run, kinds, forms=FORMS):
    """Each form's messages begin with their kinds, such as `secret3`."""
    for number, file in enumerate(forms):
        messages = {kind: FORMS[file](f"{kind}{number}", run) for kind in kinds.split()}
        if "{}" not in file:
            messages = {"": "".join(f"{ENVELOPE}{it}\n" for it in messages.values())}
        for kind, content in messages.items():
            save(f"{folder}/{file.format(kind)}", content)
    return folder


def matter(cluster):
    into = Importer(cluster)
    into.read(
        deliver("lay", 0, "secret kept"), None, ACME, LAY, "--cluster-by=matter", "--kind=matter=keyword"
    )
    cases = cluster.client().collection(into.name)
    cases.add_attributes({"privileged": "boolean"})
    return cases


def count(cases, word, scope="acme"):
    return len(texts(cases, filter={"match": f"{word}*"}, scope=scope))


def purge(cluster, cases, words="secret*"):
    ids = list(texts(cases, filter={"match": words}))
    cluster.run("purge", cases.name, *ids, "--yes")
    return ids


KEYS = {"root": None, "scoped": {"scopes": ["acme"]}, "filtered": {"filter": UNMARKED}}


@pytest.mark.parametrize("moment", ["before", "erased", "during"])
@pytest.mark.parametrize("fate", ["plain", "moved", "slip sheet", "moved slip sheet"])
@pytest.mark.parametrize("key", KEYS)
def test_no_form_of_purged_mail_returns(cluster, key, fate, moment):
    cases = matter(cluster)
    secrets = list(texts(cases, filter={"match": "secret*"}))
    if "moved" in fate:
        cases.upload([{"id": id, "matter": "quarantine"} for id in secrets], replace=True, move=True)
    waiting = [secrets]

    def claw_back():
        cluster.run("purge", cases.name, *waiting.pop(), "--yes")
        if "slip" in fate:
            cases.write([{"id": id, "text": "Withheld", "matter": "acme"} for id in secrets])

    def after_the_survey(path, request, answer):
        if waiting and request.get("filter") == {"or": []}:
            claw_back()
        return answer

    flags = [new_key(cluster, collections=[cases.name], **KEYS[key])] if KEYS[key] else []
    words = ["import", cases.name, ACME, ASIDE, *flags]
    deliver("lay", 1, "secret kept fresh")
    if moment == "during":
        secret = flags[0].removeprefix("--key=") if flags else cluster.key
        http = httpx.Client(
            headers={"Authorization": f"Bearer {secret}"}, verify=cluster.trust, trust_env=False
        )
        with http, Proxy(SimpleNamespace(http=http, urls=cluster.urls), after_the_survey) as proxy:
            cluster.run(*words, deliver("ken", 1, "secret"), "--set=custodian=ken", "--url", proxy.url)
    else:
        claw_back()
        eventually("the erasure", lambda: moment != "erased" or not cases.describe()["erasing"])
        cluster.run(*words, deliver("ken", 1, "secret"), "--set=custodian=ken")
    assert len(rejects()) == len(secrets) == 2 * len(FORMS) and not count(cases, "secret")

    # A key may not even ask about an id whose last version is hidden from it.
    cluster.spawn(*words, "lay", LAY, "--replace").communicate(timeout=TIMEOUT_S)
    fresh = 0 if key == "filtered" or (key, fate) == ("scoped", "moved") else 2 * len(FORMS)
    assert [count(cases, it) for it in ["secret", "kept", "fresh"]] == [0, 2 * len(FORMS), fresh]
    cluster.spawn(*words, "lay", LAY, "--new-mail", "--bring-back-untraceable").communicate(timeout=TIMEOUT_S)
    assert not count(cases, "secret")


def test_a_purge_keeps_nothing_out_of_another_matter_or_against_its_flag(cluster):
    cases = matter(cluster)
    purge(cluster, cases)
    words = ["import", cases.name, deliver("ken", 1, "secret"), "--set=custodian=ken"]
    cluster.run(*words, "--set=matter=bolt")
    cluster.run(*words, ACME, "--bring-back=purged")
    assert count(cases, "secret", "bolt") == count(cases, "secret") == 2 * len(FORMS)


def test_an_attachment_that_was_purged_alone_stays_out_of_every_form(cluster):
    cases = matter(cluster)
    purge(cluster, cases, "secret* AND attached")
    cluster.run("import", cases.name, deliver("ken", 1, "secret"), ACME, "--set=custodian=ken", ASIDE)
    assert len(rejects()) == len(FORMS) and not texts(cases, filter={"match": "secret* AND attached"})


def test_a_deleted_message_stays_out_of_every_form_of_its_file(cluster):
    cases = matter(cluster)
    cases.write(delete=list(texts(cases, filter={"match": "secret*"})))
    words = ["import", cases.name, deliver("lay", 1, "secret kept fresh"), ACME, LAY, ASIDE]
    cluster.run(*words)
    assert [count(cases, it) for it in ["secret", "fresh"]] == [0, 2 * len(FORMS)]
    cluster.run(*words, "--bring-back=deleted")
    assert count(cases, "secret") == 2 * len(FORMS)


def test_an_upload_of_exported_mail_inserts_no_copy_either(cluster):
    cases, elsewhere = matter(cluster), Importer(cluster)
    copies = elsewhere.read(deliver("ken", 1, "secret"), None, ACME)
    purge(cluster, cases)
    uploaded = cases.upload([it | {"id": id} for id, it in copies.items() if not it["is_attachment"]])
    assert uploaded.removed == len(FORMS) and not count(cases, "secret")
    filtered = cluster.client(key=new_key(cluster, filter=UNMARKED).removeprefix("--key="))
    with pytest.raises(tideline.Forbidden, match="may not ask"):
        filtered.collection(cases.name).upload([{"id": "M-" + "0" * 36, "matter": "acme"}])


def test_a_purged_message_stays_out_as_an_attachment(cluster):
    cases = matter(cluster)
    purge(cluster, cases)
    forward = (
        "From: b@x.com\nContent-Type: message/rfc822\n\nFrom: a@x.com\nMessage-ID: <secret0@x>\n\nsecret0\n"
    )
    cluster.run("import", cases.name, save("forward.eml", forward), ACME, ASIDE)
    assert len(rejects()) == 1 and not count(cases, "secret")


@pytest.mark.parametrize("flag", ["--ignore=message_id", "--rename=message_id=mid"])
def test_a_rewritten_mailbox_brings_nothing_back_without_the_attribute_message_id(cluster, flag):
    into, form = Importer(cluster), ["boundary.mbox"]
    into.read(deliver("lay", 0, "secret kept", form), None, LAY, flag)
    purge(cluster, cluster.client().collection(into.name))
    assert "secret" not in str(into.read(deliver("lay", 1, "secret kept", form), None, LAY, flag, ASIDE))


@pytest.mark.parametrize("event", ["restore", "closing", "split"])
def test_a_purge_is_not_forgotten(cluster, event):
    cases = matter(cluster)
    purge(cluster, cases)
    steps = {
        "restore": [
            "backup {} --archive=archive",
            "collection drop {} --yes",
            "restore {} --archive=archive",
        ],
        "closing": ["collection close {} --archive=archive", "collection open {} --archive=archive"],
        "split": [f"collection split {{}} {2 * cases.describe()['shards']}"],
    }
    for step in steps[event]:
        cluster.run(*step.format(cases.name).split())
    cluster.run("import", cases.name, deliver("ken", 1, "secret fresh"), ACME, "--set=custodian=ken", ASIDE)
    cases = cluster.client().collection(cases.name)
    assert [count(cases, it) for it in ["secret", "fresh"]] == [0, 2 * len(FORMS)]


def test_a_purged_message_without_a_message_id_stays_out_in_other_bytes_from_another_file(cluster):
    into, content = Importer(cluster), "From: a@x.com\nSubject: Advice\n\nThe secret\n"
    into.read("lay.eml", content)
    purge(cluster, cluster.client().collection(into.name))
    found = into.read("ken.eml", f"Received: by host\n{content}", ASIDE)
    assert not found


@KNOWN_ISSUE
def test_mail_that_0_9_purged_stays_out_in_other_bytes_from_another_file(tmp_path, previous):
    with Cluster(tmp_path / "cluster", nodes=1, program=previous) as cluster:
        content = "From: a@x.com\nMessage-ID: <advice@x>\n\nThe secret\n"
        cases = cluster.client().create_collection("cases", attributes={"message_id": "keyword"})
        cases.write([{"id": "M-" + "0" * 36, "text": "The secret", "message_id": "advice@x"}])
        purge(cluster, cases)
        eventually("the erasure", lambda: not cases.describe()["erasing"])
        cluster.install(0, PROGRAM)
        cluster.wait_until_ready()
        cluster.run("import", "cases", save("ken.eml", content), "--create", ASIDE)
        promise(not texts(cases), "its purge has left nothing but a hash of its old bytes")


@pytest.mark.parametrize("limit", [{"scopes": ["ken"]}, {"filter": {"eq": {"custodian": "ken"}}}], ids=str)
def test_a_key_for_one_custodian_cannot_tell_what_was_purged_and_adds_none_of_it(cluster, limit):
    into = Importer(cluster)
    into.read(deliver("lay", 0, "secret"), None, LAY, "--cluster-by=custodian")
    purge(cluster, cluster.client().collection(into.name))
    key = new_key(cluster, collections=[into.name], **limit)
    assert not into.read(deliver("ken", 0, "secret fresh"), None, "--set=custodian=ken", ASIDE, key)
    [reason] = {it["reason"] for it in rejects()}
    assert "this key may not ask" in reason


def test_a_person_in_two_matters_brings_nothing_back_and_overwrites_no_text(own_firm):  # noqa: F811
    cluster, provider = own_firm
    cases = matter(cluster)
    for scope in ["abbey", "acme"]:
        cluster.run("grant", "set", scope, "--role=write", "--scopes", scope)
    purge(cluster, cases)
    supplied = [{"id": id, "text": "Extracted", "matter": "acme"} for id in texts(cases)]
    cases.upload(supplied, replace=True)
    words = ["import", cases.name, ACME, ASIDE, f"--key={provider.token('abbey', 'acme')}"]
    cluster.run(*words, deliver("ken", 1, "secret"), "--set=custodian=ken")
    cluster.run(*words, "lay", LAY, "--replace")
    assert list(texts(cases).values()) == ["Extracted"] * len(supplied)


def test_a_purge_while_the_model_works_keeps_the_copy_out(node, endpoint):  # noqa: F811
    words = ["import", "notes", save("in.eml", message("secret")), "--create", "--model=words"]
    node.run(*words, LAY)
    notes = node.client().collection("notes")
    waiting = [notes]
    endpoint.refusal = lambda _: waiting and purge(node, waiting.pop()) and None
    assert "it was purged as" in node.refuse(*words, "--set=custodian=ken")
    assert not waiting and not texts(notes)


@pytest.mark.parametrize("first, then", [("text", "envelopes"), ("envelopes", "text")])
def test_mail_that_is_cut_up_in_another_way_brings_no_purged_words_back(cluster, first, then):
    pasted = "From: b@x.com\nSubject: Old\nMessage-ID: <old@x>\n\nThe secret\n"
    content = f"{ENVELOPE}From: a@x.com\nMessage-ID: <new@x>\n\nSee this{ENVELOPE}{pasted}"
    into = Importer(cluster)
    into.read("lay.mbox", content, f"--from-lines={first}")
    cases = cluster.client().collection(into.name)
    purge(cluster, cases)
    into.read("ken.mbox", content, f"--from-lines={then}", ASIDE)
    assert not texts(cases, text="secret")


def test_mail_that_the_last_release_purged_stays_out_during_an_upgrade_and_after_it(tmp_path, previous):
    with Cluster(tmp_path / "cluster", nodes=2, program=previous) as cluster:
        cluster.install(1, PROGRAM)
        cluster.wait_until_ready()
        cases = matter(cluster)
        moved = [{"id": id, "matter": "quarantine"} for id in texts(cases, text="secret0")]
        cases.upload(moved, replace=True, move=True)
        purge(cluster, cases)
        eventually("the erasure", lambda: not cases.describe()["erasing"])
        for is_upgraded in [False, True]:
            if is_upgraded:
                cluster.install(0, PROGRAM)
                cluster.wait_until_ready()
            words = ["import", cases.name, ACME, ASIDE]
            cluster.run(*words, deliver("ken", 0, "secret"), "--set=custodian=ken")
            assert "of a scope" in cluster.refuse(*words, deliver("lay", 1, "secret kept"), LAY)
            assert [count(cases, it) for it in ["secret", "kept"]] == [0, 2 * len(FORMS)]
        cluster.refuse(*words, "lay", LAY, "--new-mail")
        assert not count(cases, "secret") and count(cases, "kept") > 2 * len(FORMS)


def test_mail_is_moved_only_by_its_ids(cluster):
    cases = matter(cluster)
    words = ["import", cases.name, "--set=matter=bolt", "--replace", "--move"]
    assert "--move can't move mail" in cluster.refuse(*words, "lay", LAY)
    before = texts(cases)
    cluster.run(*words, save("ids.jsonl", "".join(json.dumps({"id": id}) + "\n" for id in before)))
    assert texts(cases, scope="bolt") == texts(cases) == before


@pytest.mark.parametrize("before", ["nothing", "delete", "purge"])
@pytest.mark.parametrize("after", ["nothing", "delete"])
def test_replacing_mail_undoes_no_redaction_and_names_it(cluster, before, after):
    into = Importer(cluster)
    content = "From: a@x.com\nSubject: The secret\nReferences: <a@x> <b@x>\n\nPrice\n"
    [(id, original)] = into.read("in.eml", content, "--ignore=thread_links").items()
    cases = cluster.client().collection(into.name)
    if before != "nothing":
        purge(cluster, cases) if before == "purge" else cases.write(delete=[id])
    cases.write([original | {"id": id, "text": "[Redacted] Price", "subject": "[Redacted]"}])
    if after == "delete":
        cases.write(delete=[id])
    [kept] = into.read("in.eml", None, "--replace", "--bring-back=deleted", ASIDE).values() or [{}]
    assert "secret" not in str(kept)
    if kept or before != "purge":
        assert kept.get("thread_links") == (None if before == "purge" else ["b@x"])
    assert [it["id"] for it in rejects()] == [id]
    found = into.read("in.eml", None, "--replace", "--override=text", "--bring-back=deleted,purged")
    assert found == {id: original | {"thread_links": ["b@x"]}}


def test_replacing_mail_renews_a_text_that_was_only_partly_read(cluster):
    content = b"From: a@x.com\nContent-Type: text/plain; charset=gb2312\n\nPrice \x81\x20\xff\n"
    [(id, read)] = Importer(cluster).read("in.eml", content).items()
    older = Importer(cluster)
    older.read("none.eml", "From: a@x.com\n\n")
    cluster.client().collection(older.name).write([read | {"id": id, "text": "Fewer words"}])
    assert read["text_missing"] and older.read("in.eml", None, "--replace")[id] == read


def test_a_resumed_import_judges_the_mail_again_that_it_had_set_aside(cluster):
    def mailbox(numbers):
        return "".join(f"{ENVELOPE}From: a@x.com\nMessage-ID: <{it}@x>\n\nNote\n\n" for it in numbers)

    into = Importer(cluster)
    into.read("desk/in.mbox", mailbox(range(2)), LAY, "--set=device=desk")
    words = ["import", into.name, save("in.mbox", mailbox(range(20))), LAY, "--set=device=lap", ASIDE]
    loads, is_killed = [], threading.Event()

    def withhold(path, request, answer):
        if path.endswith("/load") and not request["dry_run"]:
            loads.append(path)
            return None if len(loads) > 8 and is_killed.wait(TIMEOUT_S) else answer
        return answer

    with Proxy(cluster, withhold) as proxy:
        child = cluster.spawn(*words, "--batch-size=1", "--url", proxy.url)
        eventually("some batches", lambda: len(loads) > 8)
        child.kill()
        child.wait()
        is_killed.set()
    assert len(rejects()) == 2
    cluster.run(*words, "--new-mail")
    assert len(documents(cluster, into.name)) == 22


def test_a_collection_without_thread_links_takes_no_mail_that_would_lose_them(cluster):
    into = Importer(cluster)
    into.read("first.eml", "From: a@x.com\n\nHello\n", "--ignore=thread_links")
    cluster.run("import", into.name, save("plain.eml", "From: a@x.com\nReferences: <a@x>\n\nHello\n"))
    words = ["import", into.name, save("reply.eml", "From: a@x.com\nReferences: <a@x> <b@x>\n\nHello\n")]
    said = cluster.refuse(*words)
    assert "thread_links" in said and "--create" in said
    cluster.run(*words, "--create")
    assert ["b@x"] in [it.get("thread_links") for it in documents(cluster, into.name).values()]
