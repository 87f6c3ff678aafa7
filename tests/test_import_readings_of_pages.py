"""A page with a tracked change or a footnote has just the phrases and distances of its readings."""

import itertools

import pytest
from playwright.sync_api import expect

from browsing import search, settled, shown
from known_issues import KNOWN_ISSUE, promise
from test_console import visit  # noqa: F401
from test_import_keeps_tags import texts
from test_import_ordinary_files import Importer, save

CHANGES = pytest.mark.parametrize("change", ["fee", "fee<sup>1</sup>", "<del>cost</del><ins>fee</ins>"])


def page(cluster, body):
    into = Importer(cluster)
    into.read("in.eml", f"From: a@x.com\nContent-Type: text/html\n\n<p>{body}</p>\n")
    return cluster.client().collection(into.name)


@CHANGES
@pytest.mark.parametrize(
    "search",
    [
        "{word} NOT W/1 {before}",
        "{before} NOT W/1 {word}",
        '"regards {before}"',
        '"regards {word}"',
        "regards PRE/100 {before}",
    ],
)
def test_the_edge_of_a_repeated_passage_is_no_hit(cluster, change, search):
    above, below = ([f"{it}{number}" for number in range(100)] for it in ["above", "below"])
    cases = page(cluster, f"{' '.join(above)} {change} {' '.join(below)} Regards")
    pairs = [*itertools.pairwise(above), *itertools.pairwise(below)]
    assert not texts(
        cases, filter={"or": [{"match": search.format(before=it[0], word=it[1])} for it in pairs]}
    )


@CHANGES
@pytest.mark.parametrize("words", [96, 6000])
def test_a_replaced_word_is_near_all_that_it_is_near_on_the_page(cluster, change, words):
    cases = page(cluster, f"{change} {'agreement ' * words} cartel {'filler ' * 200}")
    assert texts(cases, filter={"match": f"fee W/{words + 1} cartel"})
    assert not texts(cases, filter={"match": f"fee PRE/{words} cartel"})


def test_a_far_mark_makes_no_phrase_across_a_cell_that_only_seems_hidden(cluster):
    cell = "<div style='font-size:0px'><div style='font-size:13px'>never</div></div>"
    cases = page(cluster, f"We will {cell} fix prices {'filler ' * 200} Acme<sup>TM</sup>")
    assert not texts(cases, filter={"match": '"will fix prices"'})


def test_a_uuencoded_file_is_one_attachment_however_often_its_page_is_repeated(cluster):
    cases = page(cluster, "Acme<sup>TM</sup><pre>\nbegin 644 a.txt\n#86)C\n`\nend\n</pre>")
    assert len(texts(cases)) == 2


def test_a_long_filing_with_footnotes_is_imported(cluster):
    cases = page(cluster, f"{'filler ' * 140_000} fee<sup>1</sup> " * 12 + "cartel")
    assert cases.search(filter={"match": '"fee cartel"'}).hits


@KNOWN_ISSUE
def test_a_header_is_near_the_first_words_of_each_reading(cluster):
    cases = page(cluster, f"Contract attached. {'filler ' * 200} Acme<sup>TM</sup>")
    promise(not texts(cases, filter={"match": "contract NOT W/10 from"}))


@KNOWN_ISSUE
def test_no_excerpt_shows_the_gap_between_readings(cluster):
    cases = page(cluster, f"Acme<sup>TM</sup> {'filler ' * 200} kickback")
    promise("ǂ" not in cluster.run("search", cases.name, "kickback"))


def test_more_like_this_finds_the_like_and_not_all_mail_with_a_trademark(visit, cluster):  # noqa: F811
    into, mark = Importer(cluster), "<sup>TM</sup>"
    pages = [
        f"Our offer for the Houston pipeline ends Friday. Acme{mark}",
        "We accept your offer for the Houston pipeline.",
    ]
    pages += [f"Brand{mark} {n}" for n in range(12)] + [f"plain{n}" for n in range(200)]
    for number, body in enumerate(pages):
        save(f"mail/{number}.eml", f"From: a@x.com\nContent-Type: text/html\n\n<p>{body}</p>\n")
    cluster.run("import", into.name, "mail", "--create")
    cases = cluster.client().collection(into.name)
    console = visit(cluster, cases)
    search(console, words="friday")
    console.get_by_text("More like this").first.click()
    expect(console.locator("#like")).to_be_visible()
    settled(console)
    assert any("We accept" in cases.document(id).text for id in shown(console)[:2])
