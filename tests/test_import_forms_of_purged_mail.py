"""What was purged of one form of a message comes back in no other, with or without a Message-ID."""

import itertools

import pytest

import tideline
from support import eventually
from test_import_changed_mailboxes import ASIDE
from test_import_keeps_tags import texts
from test_import_ordinary_files import Importer, save
from test_import_purged_mail import ACME, ENVELOPE
from test_load_files import documents

WRAPPINGS = ["plain", "forward", "forward of a forward"]
#: Whether the stored form and the new one have a Message-ID, and whether both have a date.
NAMES = [(1, 1, 1), (0, 0, 1), (0, 1, 1), (1, 0, 1), (0, 0, 0)]
FATES = ["kept", "slip sheet", "deleted", "moved"]


def multipart(headers, boundary, *parts):
    body = "".join(f"--{boundary}\n{it}\n" for it in parts)
    return f"{headers}Content-Type: multipart/mixed; boundary={boundary}\n\n{body}--{boundary}--\n"


def form(number, wrapping, has_id, has_date, run):
    """The second run has other boundaries, and the attachments in another order."""
    headers = f"From: a{number}@x.com\n" + f"Message-ID: <{number}@x>\n" * has_id
    headers += "Date: Fri, 7 Dec 2001 10:00:00 +0000\n" * has_date
    attached = [f"Content-Type: text/plain; name=a.txt\n\n{it} n{number}" for it in ["annex", "price"]]
    content = multipart(headers, f"b{run}", f"\nadvice n{number}", *(attached[::-1] if run else attached))
    if wrapping == "saved":
        return multipart(
            f"From: s{number}@x.com\n", "s", "\nFYI", f"Content-Type: text/plain; name=a.eml\n\n{content}"
        )
    for depth in range(WRAPPINGS.index(wrapping)):
        headers = f"From: b@x.com\nMessage-ID: <{number}.{depth}.{run}@x>\n"
        content = multipart(headers, f"o{depth}", "\nFYI", f"Content-Type: message/rfc822\n\n{content}")
    return content


def mailbox(name, messages):
    return save(name, "".join(f"{ENVELOPE}{it}\n" for it in messages))


def numbers(cases, word, **more):
    found = texts(cases, filter={"match": word}, **more).values()
    return sorted(int(it.split(f"{word} n")[1].split()[0]) for it in found)


@pytest.mark.parametrize("is_erased", [False, True], ids=["at once", "erased"])
@pytest.mark.parametrize("purged", ["advice", "annex"])
def test_what_was_purged_of_one_form_comes_back_in_no_other(cluster, purged, is_erased):
    all = list(
        itertools.product(WRAPPINGS, [*WRAPPINGS, "saved"], NAMES, FATES if purged == "annex" else ["kept"])
    )
    into = Importer(cluster)
    first = [form(number, it[0], it[2][0], it[2][2], 0) for number, it in enumerate(all)]
    flags = [ACME, "--set=custodian=lay", "--cluster-by=matter", "--kind=matter=keyword"]
    into.read(mailbox("lay.mbox", first), None, *flags)
    cases = cluster.client().collection(into.name)
    messages = {fate: [] for fate in FATES}
    for id, text in texts(cases, filter={"match": "advice"}).items():
        messages[all[int(text.split("advice n")[1].split()[0])][3]].append(id)
    cases.purge(list(texts(cases, filter={"match": purged})))
    if purged == "annex":
        slip_sheets = [{"id": id, "text": "Withheld", "matter": "acme"} for id in messages["slip sheet"]]
        cases.write(slip_sheets, delete=messages["deleted"])
        cases.upload([{"id": id, "matter": "bolt"} for id in messages["moved"]], replace=True, move=True)
    eventually("the erasure", lambda: not is_erased or not cases.describe()["erasing"])

    again = [form(number, it[1], it[2][1], it[2][2], 1) for number, it in enumerate(all)]
    strangers = [form(len(all) + at, "forward", *names[1:], 1) for at, names in enumerate(NAMES)]
    flags = [ACME, "--set=custodian=ken", "--new-mail", "--bring-back-untraceable", ASIDE]
    cluster.run("import", cases.name, mailbox("ken.mbox", again + strangers), *flags)

    def came_in(word):
        found = texts(cases, filter={"and": [{"match": word}, {"eq": {"custodian": "ken"}}]}).values()
        return sorted(int(it.split(f"{word} n")[1].split()[0]) for it in found)

    new = list(range(len(all), len(all) + len(NAMES)))
    assert [all[it] for it in came_in(purged) if it not in new] == []
    unsaved = [number for number, it in enumerate(all) if it[1] != "saved" and purged == "annex"]
    assert came_in("annex") == new and came_in("advice") == came_in("price") == unsaved + new


def test_two_messages_of_one_sender_and_second_are_told_apart_by_their_message_ids(cluster):
    into, headers = Importer(cluster), "From: a@x.com\nDate: Fri, 7 Dec 2001 10:00:00 +0000\n"
    ids = into.read("a.eml", f"{headers}Message-ID: <a@x>\n\nThe secret\n")
    cluster.client().collection(into.name).purge(list(ids))
    assert len(into.read("b.eml", f"{headers}Message-ID: <b@x>\n\nLunch\n")) == 1


def test_an_upload_of_exported_mail_brings_no_purged_attachment_back(cluster):
    into, elsewhere = Importer(cluster), Importer(cluster)
    into.read("a.eml", form(0, "plain", 1, 1, 0))
    cases = cluster.client().collection(into.name)
    cases.purge(list(texts(cases, filter={"match": "annex"})))
    elsewhere.read("b.eml", form(0, "plain", 1, 1, 1))
    cases.upload([it | {"id": id} for id, it in documents(cluster, elsewhere.name).items()])
    assert [numbers(cases, it) for it in ["annex", "price"]] == [[], [0, 0]]


def purge_and_export(cluster, purged, messages):
    """Purges a part of message 0, and exports another collection, which has these messages."""
    into, elsewhere = Importer(cluster), Importer(cluster)
    into.read("a.eml", form(0, "plain", 1, 1, 0))
    cases = cluster.client().collection(into.name)
    cases.purge(list(texts(cases, filter={"match": purged})))
    elsewhere.read(mailbox("b.mbox", messages), None)
    cluster.run("export", elsewhere.name, "--all-attributes", "-o", "out.jsonl")
    return cases, elsewhere.name


@pytest.mark.parametrize("batch", [1, 2, 3, 5, 1000])
@pytest.mark.parametrize("purged", ["advice", "annex"])
def test_an_imported_export_brings_nothing_purged_back_wherever_its_batches_end(cluster, purged, batch):
    forms = [form(number, it, 1, 1, 1) for it in WRAPPINGS for number in [0, 1]]
    cases, _ = purge_and_export(cluster, purged, forms)
    cluster.run("import", cases.name, "out.jsonl", "--create", f"--batch-size={batch}", ASIDE)
    stays = {"annex": ["advice", "price"], "advice": ["annex", "price"]}[purged]
    for word in "advice", "annex", "price":
        came_in = [0] * 3 * (purged == "annex" and word in stays)
        assert numbers(cases, word) == [0] * (word in stays) + came_in + [1] * 3, word


def test_an_attachment_without_its_message_is_a_doubt_after_a_purge(cluster):
    cases, other = purge_and_export(cluster, "annex", [form(0, "forward", 1, 1, 1)])
    cluster.run("export", other, "--match=annex", "--all-attributes", "-o", "alone.jsonl")
    assert "--bring-back-untraceable" in cluster.refuse("import", cases.name, "alone.jsonl", "--create")
    assert numbers(cases, "annex") == []
    cluster.run("import", cases.name, "alone.jsonl", "--bring-back-untraceable")
    assert numbers(cases, "annex") == [0]


def test_an_upload_judges_families_across_its_batches_and_names_what_it_keeps_out(cluster, caplog):
    cases, other = purge_and_export(cluster, "annex", [form(it, "forward", 1, 1, 1) for it in range(4)])
    records = [it | {"id": id} for id, it in sorted(documents(cluster, other).items())]
    [annex] = [it for it in records if it["text"].startswith("annex n0")]
    cases.add_attributes(cluster.client().collection(other).describe()["attributes"])
    with pytest.raises(tideline.NotAllUploaded, match="untraceable") as refusal:
        cases.upload([annex])
    assert list(refusal.value.ids) == [annex["id"]]
    assert cases.upload(records, batch_size=1).inserted == len(records) - 1
    assert numbers(cases, "annex") == [1, 2, 3] and annex["id"] in caplog.text


@pytest.mark.parametrize("has_id", [0, 1], ids=["without a Message-ID", "with one"])
@pytest.mark.parametrize("purged", ["advice", "annex"])
def test_an_imported_export_brings_nothing_purged_back_in_a_saved_message(cluster, purged, has_id):
    cases, _ = purge_and_export(cluster, purged, [form(0, "saved", has_id, 1, 1), form(1, "saved", 1, 1, 1)])
    cluster.run("import", cases.name, "out.jsonl", "--create", ASIDE)
    assert numbers(cases, purged) == [1]


def test_a_purged_draft_keeps_no_other_draft_of_its_sender_and_length_out_unnamed(cluster):
    def draft(to, subject, body="Lunch at 12"):
        return f"From: a@x.com\nTo: {to}\nSubject: {subject}\n\n{body}\n"

    into = Importer(cluster)
    ids = into.read("a.eml", draft("y@x.com, z@x.com", "Advice", "The secret"))
    cluster.client().collection(into.name).purge(list(ids))
    assert into.read("b.eml", draft("z@x.com", "Advice"))
    assert into.read("c.eml", draft("y@x.com, z@x.com", "Other"))
    again = save("d.eml", draft("Zoe <Z@x.com>, y@x.com", "Advice", "The  secret"))
    assert "was purged" in cluster.refuse("import", into.name, again)
