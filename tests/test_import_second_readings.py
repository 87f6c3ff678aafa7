"""A cell or a part that has a second reading is read rightly, marked or refused."""

import json
import os
import re
import shutil

import pytest

from known_issues import promise
from support import ROOT, TIMEOUT_S
from test_import_ordinary_files import importer, save  # noqa: F401
from test_load_files import documents, kinds

HEAD = "Control Number,Text,"
NEW_YORK = "--time-zone=America/New_York"


def found(into, term):
    return into.cluster.client().collection(into.name).search(filter={"match": term}).hits


@pytest.mark.parametrize("cell", ["Lay; Skilling", "\"['Lay', 'Skilling']\""])
def test_a_list_in_a_later_volume_does_not_become_one_keyword(importer, cell):  # noqa: F811
    importer.read("1.csv", f"{HEAD}All Custodians,File Name\nA-1,x,Lay,a.pdf\n")
    importer.read("2.csv", f"{HEAD}All Custodians,File Name\nA-2,x,Lay,a; b.pdf\n")
    with open("3.csv", "w") as file:
        file.write(f"{HEAD}All Custodians\nA-3,x,{cell}\n")
    for flags in [], ["--create"]:
        assert "it may be a list" in importer.cluster.refuse("import", importer.name, "3.csv", *flags)
    kept = importer.read("3.csv", None, "--kind=all_custodians=keyword")["A-3"]
    assert kept["all_custodians"] == cell.strip('"')


def test_mail_goes_in_beside_a_load_file_with_two_senders_in_a_cell(importer):  # noqa: F811
    importer.read("in.csv", f"{HEAD}From\nA-1,x,a@x.com; b@x.com\n")
    both = importer.read("in.eml", "From: c@x.com\n\nHello\n").values()
    assert [it["from"] for it in both] == [["a@x.com", "b@x.com"], ["c@x.com"]]


@pytest.mark.parametrize("file", ["out.csv", "out.dat"])
def test_an_exported_keyword_with_a_semicolon_stays_one_in_a_new_collection(importer, cluster, file):  # noqa: F811
    attributes = {"note": "keyword", "issues": "keywords"}
    source = cluster.client().create_collection(f"{importer.name}-source", attributes=attributes)
    source.write([{"id": "a", "text": "x", "note": "Draft; final", "issues": ["price", "a; b"]}])
    cluster.run("export", source.name, "--all-attributes", "-o", file)
    assert importer.read(file, None, "--cells=exported") == documents(cluster, source.name)
    assert kinds(cluster, importer.name) == attributes


@pytest.mark.parametrize("flags", [[], ["--cells=exported"], ["--cells=edited"]])
@pytest.mark.parametrize("file", ["out.csv", "out.dat"])
def test_an_exported_keyword_with_a_bare_semicolon_stays_one_in_a_new_collection(
    importer,  # noqa: F811
    cluster,
    file,
    flags,
):
    attributes = {"note": "keyword", "tags": "keyword", "gist": "text", "issues": "keywords"}
    source = cluster.client().create_collection(f"{importer.name}-source", attributes=attributes)
    source.write(
        [{"id": "a", "text": "x", "note": "a;b", "tags": "c; d", "gist": "e;f", "issues": ["a", "b"]}]
    )
    cluster.run("export", source.name, "--all-attributes", "-o", file)
    assert importer.read(file, None, *flags) == documents(cluster, source.name)
    assert kinds(cluster, importer.name) == attributes
    shutil.rmtree("out_TEXT", ignore_errors=True)
    source.write([{"id": "a", "issues": ["a", "b"]}])
    cluster.run("export", source.name, "--all-attributes", "-o", file)
    assert not os.path.exists(f"{file}.kinds.json")


@pytest.mark.parametrize("connector", ["w5", "within 5"])
def test_a_misspelt_connector_in_a_term_list_is_no_silent_phrase(importer, cluster, connector):  # noqa: F811
    importer.read("in.csv", f"{HEAD}Title\nA-1,The price that we were fixing,x\n")
    assert found(importer, "price W/5 fixing")
    terms = save("terms.txt", f"price {connector} fixing\n")
    child = cluster.spawn("terms", importer.name, terms, "--syntax=dtsearch", "--json")
    report, said = child.communicate(timeout=TIMEOUT_S)
    promise("w/5" in said.lower() if child.returncode else json.loads(report)["terms"][0]["hits"], report)


@pytest.mark.parametrize("end", ["\r\n", "\r"])
def test_a_load_file_changes_no_carriage_return_unasked(importer, cluster, end):  # noqa: F811
    importer.read("in.csv", f'{HEAD}Title\nA-1,x,"Board{end}minutes"\n')
    words = ["export", importer.name, "--attributes=title", "-o", "out.dat"]
    assert "carriage return" in cluster.refuse(*words)
    cluster.run(*words, "--accept-changes")


def test_only_one_column_gives_a_record_its_zone(importer):  # noqa: F811
    table = f"{HEAD}Date Sent,{{}},Custodian Time Zone\nA-1,x,2001-12-31 22:14,UTC,America/Los_Angeles\n"
    assert "--time-zone" in importer.refuse("in.csv", table.format("Processing Time Zone"))
    assert importer.read("in.csv", table.format("Time Zone"))["A-1"]["date_sent"].startswith(
        "2001-12-31T22:14"
    )


@pytest.mark.parametrize("event", ["Last Updated", "Validated", "Lifetime End"])
def test_a_date_gets_its_time_whatever_its_event_is_called(importer, event):  # noqa: F811
    [it] = importer.read(
        "in.csv", f"{HEAD}{event} Date,{event} Time\nA-1,x,2001-12-31,23:14\n", NEW_YORK
    ).values()
    assert it[f"{event} date".lower().replace(" ", "_")].startswith("2002-01-01T04:14")


def test_the_hour_that_comes_twice_is_not_guessed(importer):  # noqa: F811
    assert "comes twice" in importer.refuse("in.csv", f"{HEAD}Sent\nA-1,x,2001-10-28 01:30\n", NEW_YORK)
    [message] = importer.read("in.eml", "From: a@x.com\nDate: 28 Oct 2001 01:30:00\n\nx\n", NEW_YORK).values()
    assert "sent" not in message


@pytest.mark.parametrize(
    "label", ["iso-8859-1", "iso-8859-15", "windows-1250", "koi8-r", "gb2312", "shift_jis"]
)
@pytest.mark.parametrize("footer", [b"", b"\xa9 Acme\n"], ids=["whole", "with a footer"])
def test_utf_8_under_an_older_label_is_read_or_marked(importer, label, footer):  # noqa: F811
    content = f"From: a@x.com\nContent-Type: text/plain; charset={label}\n\nDvořák zahlt für das Öl\n"
    [it] = importer.read("in.eml", content.encode() + footer).values()
    assert "Dvořák" in it["text"] or (footer and it["text_missing"])


@pytest.mark.parametrize(
    "term, kind, body",
    [
        ("cayman", "text/html", '<input type="text" value="Cayman">'),
        ("sixty", "text/html", "<del>thirty</del><ins>sixty</ins>"),
        ("müller", "text/plain; name=a.HTML", "<p>M&uuml;ller</p>"),
        (None, "text/enriched", "<bold>price</bold> fixing"),
        (None, "text/xml", "<a>M&#252;ller</a>"),
        (None, "text/plain; name=a.eml", "From: c@x.com\n\nkick=\nback"),
    ],
)
def test_words_within_markup_are_found_or_marked(importer, term, kind, body):  # noqa: F811
    family = importer.read("in.eml", f"From: a@x.com\nContent-Type: {kind}\n\n{body}\n").values()
    assert found(importer, term) if term else any(it["text_missing"] for it in family)


@pytest.mark.parametrize("has_plain_form", [False, True], ids=["alone", "as an alternative"])
@pytest.mark.parametrize(
    "markup, readings",
    [
        ("pri<ins>c</ins>e", ["price", "prie"]),
        ("price<del>s</del>", ["price", "prices"]),
        ("<del>cost</del><ins>price</ins>", ["price", "cost"]),
        ("<s>cost</s><u>price</u>", ["price", "cost"]),
        ("pri<i hidden>zz</i>ce", ["price"]),
        ("price<sup>2</sup>", ["price", "price2", "price 2"]),
        ("<del>low </del>pri<ins>c</ins>e", ["price", "low price", "low prie"]),
    ],
)
def test_each_reading_of_a_word_keeps_its_neighbours(importer, markup, readings, has_plain_form):  # noqa: F811
    filler = "The cost and the price are as they were. " * 40
    html = f"<p>{filler}</p><p>We agreed on {markup} fixing in Zürich.</p><p>{filler}</p>"
    parts = [f"Content-Type: text/plain\n\n{re.sub('</?p>', ' ', html)}"] * has_plain_form
    parts = [re.sub("<.*?>", "", it) for it in parts] + [f"Content-Type: text/html; charset=utf-8\n\n{html}"]
    body = "".join(f"--b\n{it}\n" for it in parts)
    head = "From: a@x.com\nContent-Type: multipart/alternative; boundary=b\n\n"
    [it] = importer.read("in.eml", f"{head}{body}--b--\n").values()
    words = " ".join(it["text"].split())
    assert [word for word in readings if f"We agreed on {word} fixing in Zürich" not in words] == []
    assert words.count("as they were") <= 80 * (4 + has_plain_form)


def test_a_purged_matters_id_is_refused_with_its_remedy(importer, cluster):  # noqa: F811
    importer.read("in.csv", f"{HEAD}Matter\nA-1,x,acme\n", "--cluster-by=matter")
    cluster.run("purge", importer.name, "A-1", "--yes")
    with open("in.csv", "w") as file:
        file.write(f"{HEAD}Matter\nA-1,y,bolt\n")
    remedy = "--replace --move --bring-back purged"
    guide = "docs/guides/import-and-export.md"
    assert guide in cluster.refuse("import", importer.name, "in.csv") and remedy in (ROOT / guide).read_text()
    assert importer.read("in.csv", None, *remedy.split()) == {"A-1": {"text": "y", "matter": "bolt"}}
