"""Purged mail stays out under any name and `--set`, and mail that release 0.8.0 stored keeps its ids."""

import os
import uuid

import pytest

from support import TIMEOUT_S
from test_import_again import new_key
from test_import_changed_mailboxes import ASIDE, mailbox, message
from test_import_keeps_tags import mail, marked, texts  # noqa: F401
from test_import_ordinary_files import Importer, save
from test_import_removed_mail import LAY
from test_load_files import documents, rejects


@pytest.mark.parametrize(
    "flags",
    [[LAY, "--set=batch=feb", "--kind=batch=keywords"], ["--set=custodian=ken"], ["--new-mail", "--replace"]],
    ids=str,
)
@pytest.mark.parametrize("file", ["Inbox.mbox", "saved.eml", "box/cur/1:2,S"])
def test_a_purge_keeps_out_every_copy(cluster, mail, file, flags):  # noqa: F811
    cluster.run("import", mail.name, save("Inbox.mbox", mailbox(b"clawback")), "--create", LAY)
    cluster.run("purge", mail.name, min(texts(mail)), max(texts(mail)), "--yes")
    if file != "Inbox.mbox":
        save(file, message(b"clawback", b"Status: RO\n").replace(b"\n", b"\r\n"))
    words = ["import", mail.name, file.split("/")[0], "--create", *flags]
    assert "it was purged as" in cluster.refuse(*words)
    cluster.run(*words, ASIDE)
    assert not texts(mail) and len(rejects()) == 2
    cluster.run(*words, "--bring-back=purged")
    assert len(texts(mail)) == 2


def test_a_purge_that_was_taken_back_for_one_copy_keeps_the_others_out(cluster, mail):  # noqa: F811
    words = ["import", mail.name, save("Inbox.mbox", mailbox(b"clawback")), "--create"]
    cluster.run(*words, LAY)
    cluster.run("purge", mail.name, *texts(mail), "--yes")
    cluster.run(*words, LAY, "--bring-back=purged")
    cluster.run(*words, LAY)
    assert "it was purged as" in cluster.refuse(*words, "--set=custodian=ken")
    cluster.run(*words, "--set=custodian=ken", "--bring-back=purged")
    assert len(texts(mail)) == 4


@pytest.mark.parametrize("scope, count", [("matter", 2), ("custodian", 0)])
def test_a_purge_counts_for_all_custodians_but_only_for_its_matter(cluster, scope, count):
    into = Importer(cluster)
    first = into.read("in.mbox", mailbox(b"clawback"), f"--set={scope}=one", f"--cluster-by={scope}")
    cluster.run("purge", into.name, *first, "--yes")
    key = new_key(cluster, collections=[into.name], scopes=["one"])
    assert not into.read("other.mbox", mailbox(b"clawback"), f"--set={scope}=one", ASIDE, key)
    assert len(into.read("in.mbox", None, f"--set={scope}=two", ASIDE)) == count


#: The ids that release 0.8.0 gave to the messages below.
OF_0_8 = {
    "advice": "M-6b679f5dc15997d63dceb5e88fe61125",
    "clawback": "M-b649c3fe4aebdf107f0f8a5316034aa7",
    "junk": "M-4c679934e731ecf23a7c17097dcbe61a",
    "lunch": "M-72e47e56b0ac0f516f787839",
    "golf": "M-856e127f742946257cd15b8f",
}


def test_a_collection_of_release_0_8_takes_its_mail_again(cluster, mail):  # noqa: F811
    save("ken/Inbox.mbox", mailbox(b"advice clawback junk", b"X-Keywords: todo\n"))
    save("ken/one.eml", message(b"lunch"))
    save("ken/cur/1:2,S", message(b"golf"))
    for id, it in Importer(cluster).read("ken", None, LAY).items():
        older = OF_0_8[it["thread"].removesuffix("@x")]
        mail.add_attributes({"custodian": "keyword", "source": "keyword", "message_id": "keyword"})
        kept = {name: it.get(name) for name in ["text", "custodian", "source", "message_id"]}
        mail.write([kept | {"id": id.replace(it["family"], older), "privileged": True}])
    cluster.run("purge", mail.name, *texts(mail, text="clawback"), "--yes")
    mail.write(delete=list(texts(mail, text="junk")))
    before, words = texts(mail), ["import", mail.name, "ken", LAY, "--create", "--replace"]

    save("ken/Inbox.mbox", mailbox(b"junk clawback advice"))
    os.rename("ken/cur/1:2,S", "ken/cur/1:2,RS")
    assert "4 skipped as deleted or purged" in cluster.run(*words)
    assert texts(mail) == before and marked(mail) == before.keys()

    assert "0.8.0 or earlier" in cluster.refuse(*words, "--set=batch=feb")
    save("ken/Inbox.mbox", mailbox(b"junk clawback advice dinner"))
    assert "Inbox.mbox#4" in cluster.refuse(*words) and texts(mail) == before
    cluster.run(*words, "--bring-back-untraceable")
    assert texts(mail).keys() - before.keys() == texts(mail, text="dinner").keys() != set()


PLAIN = "From: a@x.com\nSubject: Deal\nMessage-ID: <a@x>\n\nAdvice\n"
ESCAPED = f"From a@x.com Fri Dec  7 10:00:00 2001\n{PLAIN}>From now on, call\n>>From here\n\n"


@pytest.mark.parametrize(
    "first, again",
    [
        (("a.eml", PLAIN), ("a.eml", "\ufeff" + PLAIN)),
        (("a.eml", PLAIN), ("b.eml", PLAIN.replace("\n", "\r"))),
        (("a.mbox", ESCAPED), ("a.eml", ESCAPED)),
        (("a.mbox", ESCAPED), ("a.eml", "\ufeff" + ESCAPED)),
    ],
    ids=["byte order mark", "lone returns", "escaped lines", "mark before an envelope"],
)
def test_purged_mail_stays_out_however_its_file_is_saved(cluster, first, again):
    into = Importer(cluster)
    cluster.run("purge", into.name, *into.read(*first), "--yes")
    cluster.spawn("import", into.name, save(*again)).communicate(timeout=TIMEOUT_S)
    assert not documents(cluster, into.name)


@pytest.mark.parametrize(
    "file, content, ids",
    [
        (
            "a.mbox",
            ESCAPED + ESCAPED.replace(">>", ">"),
            ["M-d6f23e5721bbd6d26b6d2d5c41dc3f00", "M-dbb03ac29e8df6d004da9c89f4b61416"],
        ),
        ("a.eml", ESCAPED, ["M-617839825cd53a73a6e9a5aa"]),
        ("a.eml", "\ufeff" + PLAIN, ["M-8f83243b09ba6d438b4841ed"]),
    ],
    ids=["mailbox", "escaped lines", "byte order mark"],
)
def test_mail_with_a_mark_or_an_escaped_line_keeps_its_older_id(cluster, file, content, ids):
    """Release 0.8.0 gave these ids."""
    older = cluster.client().create_collection(uuid.uuid4().hex)
    older.write([{"id": id} for id in ids])
    cluster.run("import", older.name, save(file, content), "--create", "--replace")
    assert sorted(documents(cluster, older.name)) == sorted(ids)
