"""Purged mail stays out under any names of columns and in any order, and nothing else does."""

import csv
import itertools
import json
import os
import random
import subprocess
from pathlib import Path

import pytest

from known_issues import KNOWN_ISSUE, promise
from support import PROGRAM, Cluster, eventually
from test_import_changed_mailboxes import ASIDE
from test_import_forms_of_purged_mail import form as numbered_form
from test_import_forms_of_purged_mail import mailbox, multipart, numbers
from test_import_keeps_tags import texts
from test_import_ordinary_files import Importer
from test_load_files import documents

LAYOUTS = ["BegAttach", "ParentID", "Family ID"]
ERASURES = pytest.mark.parametrize("is_erased", [False, True], ids=["at once", "erased"])
KEN = ["--create", "--set=custodian=ken", ASIDE]


def form(*traits):
    """A Message-ID of `0` would be a placeholder."""
    return numbered_form(*traits).replace("Message-ID: <", "Message-ID: <m")


def purge(cases, words, is_erased=False):
    cases.purge(list(texts(cases, filter={"match": words})))
    eventually("the erasure", lambda: not is_erased or not cases.describe()["erasing"])


def rows(prefix, layout, families=(0, 1)):
    """Each family has a message, an attachment, and a file within that."""
    for number in families:
        ids = [f"{prefix}{3 * number + place + 1:03}" for place in range(3)]
        names = {"BegAttach": [ids[0]] * 3, "ParentID": ["", *ids[:2]], "Family ID": [f"F{ids[0]}"] * 3}
        for place, word in enumerate(["advice", "annex", "price"]):
            yield [ids[place], names[layout][place], f"<m{number}@x>" * (place == 0), f"{word} n{number}"]


def volume(name, layout, all, column="Message ID"):
    with open(name, "w", newline="") as file:
        csv.writer(file).writerows([["BegBates", layout, column, "Text"], *all])
    return name


def collection(cluster, file, *flags):
    into = Importer(cluster)
    into.read(file, None, "--set=custodian=lay", *flags)
    return cluster.client().collection(into.name)


def first_form(cluster, source, layout, column="Message ID"):
    if source == "mailbox":
        return collection(cluster, mailbox("lay.mbox", [form(0, "plain", 1, 1, 0)]))
    return collection(cluster, volume("VOL001.csv", layout, rows("A", layout, [0]), column))


@ERASURES
@pytest.mark.parametrize("purged", ["annex", "advice OR annex OR price"], ids=["attachment", "family"])
@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("source", ["mailbox", "volume"])
def test_no_volume_or_mailbox_brings_a_purged_attachment_back(cluster, source, layout, purged, is_erased):
    cases = first_form(cluster, source, layout)
    purge(cases, purged, is_erased)
    cluster.run("import", cases.name, volume("VOL002.csv", layout, rows("B", layout)), *KEN)
    cluster.run(
        "import", cases.name, mailbox("ken.mbox", [form(it, "plain", 1, 1, 1) for it in [0, 1]]), *KEN
    )
    assert numbers(cases, "annex") == [1, 1] and numbers(cases, "price").count(1) == 2
    assert numbers(cases, "advice") == [0] * 3 * (purged == "annex") + [1, 1]


@pytest.mark.parametrize("client", ["import", "upload"])
@pytest.mark.parametrize("layout", LAYOUTS)
def test_a_purged_family_stays_out_in_any_order_and_any_batches(cluster, layout, client):
    cases = first_form(cluster, "volume", layout)
    purge(cases, "advice OR annex OR price")
    names = [
        "id",
        next(it for it in cases.describe()["attributes"] if it[:3] == layout[:3].lower()),
        "message_id",
        "text",
    ]
    tries = list(itertools.product([1, 2, 1000], ["sorted", "reversed", "shuffled"]))
    for run, (batch, order) in enumerate(tries):
        all = list(rows(f"R{run}-", layout, [1, 0, 2]))[:: -1 if order == "reversed" else 1]
        if order == "shuffled":
            random.Random(run).shuffle(all)
        if client == "import":
            cluster.run("import", cases.name, volume("in.csv", layout, all), f"--batch-size={batch}", *KEN)
        else:
            records = ({name: it for name, it in zip(names, row, strict=True) if it} for row in all)
            cases.upload(records, batch_size=batch)
        for word in "advice", "annex", "price":
            assert numbers(cases, word) == [1] * (run + 1) + [2] * (run + 1), (word, batch, order)


@ERASURES
@pytest.mark.parametrize("column", ["MessageID", "Internet Message ID", "Email_MsgID"])
def test_a_message_id_counts_under_each_name_of_its_column(cluster, column, is_erased):
    cases = first_form(cluster, "volume", "BegAttach", column)
    purge(cases, "advice", is_erased)
    for prefix, name in [("B", column), ("C", "Message ID")]:
        cluster.run(
            "import", cases.name, volume("in.csv", "BegAttach", rows(prefix, "BegAttach"), name), *KEN
        )
    again = mailbox("ken.mbox", [form(it, "plain", 1, 1, 1) for it in [0, 1]])
    cluster.run("import", cases.name, again, *KEN, "--rename=message_id=theirs")
    assert numbers(cases, "advice") == [1, 1, 1]


@pytest.mark.parametrize("purged", ["advice", "annex"])
@pytest.mark.parametrize(
    "flags",
    [
        "",
        "--rename=sent=on --rename=message_id=theirs",
        "--rename=from=by",
        "--ignore=sent",
    ],
)
def test_purged_mail_stays_out_whatever_has_become_of_its_attributes(cluster, flags, purged):
    first = [form(number, "plain", number, 1, 0) for number in [0, 1]]
    into = Importer(cluster)
    into.read("VOL001.csv", "BegBates,From,Text\nA1,a@x.com; b@x.com,Two senders make a list\n")
    into.read(mailbox("lay.mbox", first), None, "--set=custodian=lay", *flags.split())
    cases = cluster.client().collection(into.name)
    purge(cases, purged, is_erased=True)
    again = [form(number, it, number > 0, 1, 1) for number in [0, 1, 2] for it in ["plain", "forward"]]
    cluster.run("import", cases.name, mailbox("ken.mbox", again), *KEN, *flags.split())
    assert numbers(cases, purged) == [2, 2]


@ERASURES
@pytest.mark.parametrize("purged", ["annex", "advice OR annex"], ids=["attachment", "with its message"])
@pytest.mark.parametrize("source", ["mailbox", "volume"])
def test_a_plain_forward_brings_no_purged_attachment_back(cluster, source, purged, is_erased):
    def forward(number, cites, word="annex"):
        attached = f"Content-Type: text/plain; name=a.txt\n\n{word} n{number}"
        return multipart(f"From: c@x.com\nMessage-ID: <{next(ids)}@y>\n{cites}\n", "f", "\nFYI", attached)

    cases, ids = first_form(cluster, source, "BegAttach"), itertools.count()
    purge(cases, purged, is_erased)
    cites = ["References: <m0@x>", "In-Reply-To: <m0@x>", "References: <a@x> <m0@x> <b@x>"]
    all = [forward(0, it) for it in cites] + [forward(1, "References: <m1@x>"), forward(0, cites[0], "price")]
    cluster.run("import", cases.name, mailbox("ken.mbox", all), *KEN)
    assert numbers(cases, "annex") == [1] and len(texts(cases, text="FYI")) == len(all)
    assert numbers(cases, "price") == [0] * (1 + (source == "mailbox"))

    cluster.run("export", collection(cluster, "ken.mbox").name, "--all-attributes", "-o", "out.jsonl")
    assert "--bring-back-untraceable" in cluster.refuse("import", cases.name, "out.jsonl", "--create")
    assert numbers(cases, "annex") == [1, 1]
    cluster.run("import", cases.name, "ken.mbox", *KEN, "--bring-back-untraceable")
    assert numbers(cases, "annex") == [0, 0, 0, 1, 1]


@pytest.mark.parametrize("client", ["import", "upload"])
@pytest.mark.parametrize("order", ["messages first", "reversed", "shuffled"])
def test_a_whole_export_needs_no_flag_after_an_unrelated_purge_in_any_order(cluster, order, client):
    other = collection(cluster, mailbox("all.mbox", [form(it, "forward", 1, 1, 0) for it in range(1, 20)]))
    cases = first_form(cluster, "mailbox", None)
    purge(cases, "advice OR annex OR price")
    cases.add_attributes(other.describe()["attributes"])
    records = [it | {"id": id} for id, it in sorted(documents(cluster, other.name).items(), reverse=True)]
    if order == "shuffled":
        random.Random(0).shuffle(records)
    elif order == "messages first":
        records.sort(key=lambda it: it["is_attachment"])
    if client == "import":
        Path("in.jsonl").write_text("".join(json.dumps(it) + "\n" for it in records))
        cluster.run("import", cases.name, "in.jsonl", "--batch-size=7")
    else:
        assert cases.upload(iter(records), batch_size=7).inserted == len(records)
    assert len(texts(cases)) == len(records)


@pytest.mark.parametrize("purged", ["advice", "annex"])
def test_a_saved_message_in_an_export_is_known_by_its_message_id(cluster, purged):
    cases = first_form(cluster, "mailbox", None)
    purge(cases, purged)
    other = collection(cluster, mailbox("all.mbox", [form(it, "saved", 1, 1, 1) for it in [0, 1]]))
    cluster.run("export", other.name, "--all-attributes", "-o", "out.jsonl")
    cluster.run("import", cases.name, "out.jsonl", "--create", "--bring-back-untraceable", ASIDE)
    assert numbers(cases, purged) == [1]


@KNOWN_ISSUE
def test_a_purged_attachment_stays_out_of_a_later_import_than_its_message(cluster):
    cases = first_form(cluster, "mailbox", None)
    purge(cases, "advice OR annex OR price")
    message, *attachments = rows("B", "BegAttach", [0])
    for part in [message], attachments:
        cluster.run("import", cases.name, volume("in.csv", "BegAttach", part), *KEN)
    promise(numbers(cases, "annex") == [])


def test_html_mail_that_0_9_has_read_stays_out_after_its_purge(tmp_path, previous):
    bodies = [
        "fee<sup>1</sup>",
        "<del>a</del><ins>b</ins>",
        "<input value=Cayman><img alt=logo>",
        "<!--a<s>b</s>-->",
    ]
    html = [f"Content-Type: text/html\n\n<p>secret {it}</p>\n" for it in bodies]
    all = [f"From: a{at}@x.com\n{it}" for at, it in enumerate(html)]
    all += [multipart("From: b@x.com\n", "b", "\nsecret fee1", html[0]).replace("mixed", "alternative")]
    all += [multipart("From: c@x.com\n", "b", html[0], "\nA footer")]
    with Cluster(tmp_path / "cluster", nodes=1, program=previous) as cluster:
        importer = [previous, "import", "cases", mailbox("lay.mbox", all), "--create", "--set=custodian=lay"]
        subprocess.run(importer, env=os.environ | cluster.env, check=True)
        cluster.install(0, PROGRAM)
        cluster.wait_until_ready()
        eventually("the upgrade", lambda: "version 7" not in cluster.run("status").splitlines()[0])
        cases = cluster.client().collection("cases")
        purge(cases, "secret", is_erased=True)
        cluster.run("import", "cases", mailbox("ken.mbox", [f"Received: by host\n{it}" for it in all]), *KEN)
        assert not texts(cases)
