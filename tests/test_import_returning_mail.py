"""Purged or redacted mail returns by no forward, copy, load file or replacement."""

import pytest

from known_issues import promise
from support import PROGRAM, TIMEOUT_S, Cluster
from test_import_again import new_key
from test_import_changed_mailboxes import ASIDE
from test_import_keeps_tags import texts
from test_import_ordinary_files import Importer, jsonl, save
from test_import_purged_mail import ACME, message
from test_import_removed_mail import LAY, UNMARKED
from test_load_files import documents, rejects
from test_sign_on import mark
from test_waivers import purge

KEN = "--set=custodian=ken"


def imported(cluster, content=None, *flags, file="lay.eml"):
    """The collection, and the ids of the message and its attachment."""
    into = Importer(cluster)
    ids = sorted(into.read(file, content or message("secret"), LAY, *flags))
    return cluster.client().collection(into.name), ids


def attempt(cluster, *words):
    """The command may refuse."""
    return cluster.spawn(*words).communicate(timeout=TIMEOUT_S)


@pytest.mark.parametrize("has_slip_sheet", [False, True], ids=["control", "slip sheet"])
@pytest.mark.parametrize(
    "load", [["earlier.jsonl"], ["lay.eml", LAY, "--override=text"]], ids=["export", "mail"]
)
def test_no_replacing_load_writes_purged_mail_over_its_slip_sheet(cluster, load, has_slip_sheet):
    cases, ids = imported(cluster)
    cluster.run("export", cases.name, "--all-attributes", "-o", "earlier.jsonl")
    purge(cases, *ids)
    if has_slip_sheet:
        cases.write([{"id": id, "text": "Withheld"} for id in ids])
    attempt(cluster, "import", cases.name, *load, "--replace", ASIDE)
    promise(not texts(cases, text="secret"), texts(cases))


@pytest.mark.parametrize("fate", ["control", "slip sheet", "deleted", "moved", "one more attachment"])
def test_a_purged_attachment_stays_out_whatever_became_of_its_message(cluster, fate):
    cases, [parent, attachment] = imported(
        cluster, None, ACME, "--cluster-by=matter", "--kind=matter=keyword"
    )
    purge(cases, attachment)
    copy = message("secret", first="Received: by host\n")
    if fate == "slip sheet":
        cases.write([{"id": parent, "text": "Withheld", "matter": "acme"}])
    elif fate == "deleted":
        cases.write(delete=[parent])
    elif fate == "moved":
        cases.upload([{"id": parent, "matter": "quarantine"}], replace=True, move=True)
    elif fate == "one more attachment":
        part = "--b\nContent-Type: text/plain; name"
        copy = copy.replace(part, f"--b\nContent-Type: application/rtf; name=rtf-body.rtf\n\nx\n{part}")
    attempt(cluster, "import", cases.name, save("ken.eml", copy), KEN, ACME, ASIDE)
    promise(not texts(cases, text="attached"), texts(cases))


@pytest.mark.parametrize("form", ["message/rfc822", 'text/plain; name="advice.eml"'])
def test_a_forward_brings_back_no_part_of_a_purged_message(cluster, form):
    cases, ids = imported(cluster)
    purge(cases, *ids)
    attempt(
        cluster, "import", cases.name, save("ken.eml", message("secret", first="Received: x\n")), KEN, ASIDE
    )
    assert not texts(cases)
    forward = "From: b@x.com\nMessage-ID: <fw@x>\nContent-Type: multipart/mixed; boundary=o\n\n--o\n\nFYI\n"
    forward += f"--o\nContent-Type: {form}\nContent-Disposition: attachment\n\n{message('secret')}--o--\n"
    attempt(cluster, "import", cases.name, save("forward.eml", forward), KEN, ASIDE)
    promise(not texts(cases, text="secret"), texts(cases))


@pytest.mark.parametrize("is_filtered", [False, True], ids=["control", "filtered"])
def test_bringing_deleted_mail_back_undoes_no_redaction(cluster, is_filtered):
    cases, [id] = imported(cluster, "From: a@x.com\n\nThe secret\n")
    original = documents(cluster, cases.name)[id]
    cases.add_attributes({"privileged": "boolean"})
    mark(cases, id)
    cases.write([original | {"id": id, "text": "[Redacted]"}])
    cases.write(delete=[id])
    key = [new_key(cluster, collections=[cases.name], filter=UNMARKED)] * is_filtered
    attempt(cluster, "import", cases.name, "lay.eml", LAY, "--bring-back=deleted", ASIDE, *key)
    promise(not texts(cases, text="secret"), texts(cases))


@pytest.mark.parametrize("upgraded", [[0, 1], [1]], ids=["control", "half"])
def test_bringing_deleted_mail_back_during_an_upgrade_undoes_no_redaction(previous, tmp_path, upgraded):
    with Cluster(tmp_path / "cluster", nodes=2, program=previous) as cluster:
        for node in upgraded:
            cluster.install(node, PROGRAM)
            cluster.wait_until_ready()
        into = Importer(cluster)
        cluster.client().create_collection(into.name, shards=4, replicas=1)
        for n in range(12):
            save(f"lay/{n}.eml", f"From: a@x.com\nMessage-ID: <{n}@x>\n\nThe secret\n")
        stored = into.read("lay", None, LAY)
        cases = cluster.client().collection(into.name)
        cases.write([it | {"id": id, "text": "[Redacted]"} for id, it in stored.items()])
        cases.write(delete=list(stored))
        attempt(cluster, "import", cases.name, "lay", LAY, "--bring-back=deleted", ASIDE)
        assert len(texts(cases)) == len(stored)
        promise(not texts(cases, text="secret"), texts(cases))


@pytest.mark.parametrize("first, then", [("a.eml", "b.eml"), ("a.jsonl", "b.eml"), ("a.eml", "b.jsonl")])
def test_a_purged_message_id_counts_between_load_files_and_mailboxes(cluster, first, then):
    for name in "ab":
        save(f"{name}.eml", f"Received: by {name}\nFrom: a@x.com\nMessage-ID: <advice@x>\n\nThe secret\n")
        save(f"{name}.jsonl", jsonl({"id": f"ABC-{name}", "text": "The secret", "message_id": "advice@x"}))
    into = Importer(cluster)
    [(id, stored)] = into.read(first).items()
    assert stored["message_id"] == "advice@x"
    cases = cluster.client().collection(into.name)
    purge(cases, id)
    attempt(cluster, "import", cases.name, then, "--create", ASIDE)
    promise(not texts(cases), texts(cases))


def test_replacing_mail_keeps_a_redacted_source(cluster):
    file = "RE secret advice.eml"
    cases, [id] = imported(cluster, "From: a@x.com\nSubject: RE secret advice\n\nPrice\n", file=file)
    blanks = dict.fromkeys(["text", "subject", "source"], "[Redacted]")
    cases.write([documents(cluster, cases.name)[id] | blanks | {"id": id}])
    attempt(cluster, "import", cases.name, file, LAY, "--replace", ASIDE)
    now = documents(cluster, cases.name)[id]
    assert now["text"] == now["subject"] == "[Redacted]"
    promise("secret" not in str(now), now)


def test_a_slip_sheet_can_be_coded_and_a_stored_copy_redacted_by_a_load(cluster):
    cases, ids = imported(cluster)
    cluster.run("import", cases.name, "lay.eml", KEN)
    copies = set(texts(cases)) - set(ids)
    purge(cases, *ids)
    cases.write([{"id": id, "text": "Withheld"} for id in ids])
    records = [{"id": id, "text": "Withheld", "custodian": "counsel"} for id in [*ids, *copies]]
    cluster.run("import", cases.name, save("overlay.jsonl", jsonl(*records)), "--replace")
    found = documents(cluster, cases.name).values()
    assert [(it["text"], it["custodian"]) for it in found] == [("Withheld", "counsel")] * 4

    words = ["import", cases.name, "lay.eml", LAY, "--replace", "--override=text"]
    cluster.run(*words, ASIDE)
    assert ["--bring-back purged" in it["reason"] for it in rejects()] == [True, True]
    cluster.run(*words, "--bring-back=purged")
    assert set(texts(cases, text="secret")) == set(ids)


@pytest.mark.parametrize("order", ["secret price", "price secret"])
def test_the_other_attachments_of_another_form_come_in(cluster, order):
    def with_attachments(words, first=""):
        parts = (f"--b\nContent-Type: text/plain; name=a.txt\n\n{it}\n" for it in words.split())
        return message("note", first=first).replace("--b--", "".join(parts) + "--b--")

    cases, ids = imported(cluster, with_attachments("secret price"))
    original = documents(cluster, cases.name)[ids[2]]
    purge(cases, ids[2])
    cases.write([original | {"id": ids[2], "text": "Withheld"}])
    cluster.run("import", cases.name, save("ken.eml", with_attachments(order, "Received: x\n")), KEN, ASIDE)
    assert not texts(cases, text="secret") and len(texts(cases, text="attached")) == 2
    assert len(rejects()) == 1 and len(texts(cases, text="price")) == 2


def test_a_forward_keeps_its_own_attachments(cluster):
    cases, ids = imported(cluster)
    purge(cases, *ids)
    parts = [f"Content-Type: message/rfc822\n\n{message(it)}" for it in ["secret", "price"]]
    parts = "".join(f"--o\n{it}\n" for it in [*parts, "Content-Type: text/plain; name=b.txt\n\nprice"])
    forward = f"From: b@x.com\nContent-Type: multipart/mixed; boundary=o\n\n{parts}--o--\n"
    cluster.run("import", cases.name, save("forward.eml", forward), KEN, ASIDE)
    assert not texts(cases, text="secret") and len(texts(cases, text="price")) == 3 and len(rejects()) == 2


def test_an_attachment_that_was_purged_alone_stays_out_of_a_forward(cluster):
    cases, [_, attachment] = imported(cluster)
    purge(cases, attachment)
    forward = f"From: b@x.com\nContent-Type: message/rfc822\n\n{message('secret')}"
    cluster.run("import", cases.name, save("forward.eml", forward), KEN, ASIDE)
    promise(not texts(cases, text="attached"), texts(cases))


@pytest.mark.parametrize("is_filtered", [False, True])
def test_a_load_file_brings_no_purged_message_id_back_by_any_key(cluster, is_filtered):
    cases, ids = imported(cluster)
    cases.add_attributes({"privileged": "boolean"})
    purge(cases, *ids)
    records = [{"id": it, "text": it, "message_id": f"<{it}@x>"} for it in ["secret", "price"]]
    key = [new_key(cluster, collections=[cases.name], filter=UNMARKED)] * is_filtered
    attempt(cluster, "import", cases.name, save("volume.jsonl", jsonl(*records)), ASIDE, *key)
    assert is_filtered or "price" in texts(cases)
    promise("secret" not in texts(cases), texts(cases))


def test_no_replacing_load_writes_a_load_files_purged_message_over_its_slip_sheet(cluster):
    volume = jsonl({"id": "ABC-1", "text": "The secret", "message_id": "advice@x"})
    cases, ids = imported(cluster, volume, file="volume.jsonl")
    purge(cases, *ids)
    cases.write([{"id": "ABC-1", "text": "Withheld"}])
    attempt(cluster, "import", cases.name, "volume.jsonl", LAY, "--replace", ASIDE)
    promise(not texts(cases, text="secret"), texts(cases))
