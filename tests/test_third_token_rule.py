"""The third token rule finds a word however a PDF, a scanner or a keyboard has spelled it."""

import random
import re
import unicodedata
import uuid
from pathlib import Path

import pytest

import third_rule
import tideline
from support import ROOT

#: What a document has, and what someone types for it.
SPELLINGS = {
    "radicals": ("定⾦ ⻄⻔", "定金 西门"),
    "soft hyphen": ("kick\xad \r\n  back", "kickback"),
    "scanned hyphen": ("settle¬\nment", "settlement"),
    "zero width": ("re\u200bba\u2060te", "rebate"),
    "apostrophe": ("O\u02bcBrien", "O'Brien"),
    "okina": ("\u02bbIolani", "Iolani"),
    "dotless": ("Yıldız", "YILDIZ"),
    "persian": ("کریمی", "كريمي"),
    "hamza": ("أحمد", "احمد"),
    "presentation": ("\ufecb\ufe76\ufed8\u0640\ufeaa", "عقد"),
    "digits": ("۱۳۹۹", "1399"),
    "ligature": ("manœuvre", "manoeuvre"),
    "loose accent": ("M¨uller", "Müller"),
    "symbol": ("№77", "No 77"),
}


def collection(cluster, texts, **settings):
    cases = cluster.client().create_collection(uuid.uuid4().hex, attributes={"subject": "text"}, **settings)
    cases.write({"id": id, "text": text, "subject": text} for id, text in texts.items())
    return cases


def ids(answer):
    return sorted(hit.id for hit in answer)


@pytest.fixture(scope="module")
def both(cluster):
    sides = {f"{name} {side}": pair[side] for name, pair in SPELLINGS.items() for side in (0, 1)}
    return collection(cluster, {id: f"before {text} after" for id, text in sides.items()})


@pytest.mark.parametrize("name", SPELLINGS)
@pytest.mark.parametrize("side", [0, 1])
def test_either_spelling_finds_both(cluster, both, name, side):
    asked, wanted = SPELLINGS[name][side], [f"{name} 0", f"{name} 1"]
    ranked = both.search(text=asked, include=["highlights"])
    assert ids(ranked) == wanted and len({hit.score_bits for hit in ranked}) == 1
    assert cluster.client().rerun(ranked.receipt).hits == ranked.hits
    for match in [f'"before {asked} after"', f'subject:"{asked}"']:
        assert ids(both.search(filter={"match": match})) == wanted
    report = both.terms([f'before "{asked}" w/1 after'], syntax="dtsearch")
    assert report.terms[0].counts.hits == 2
    assert cluster.client().rerun_report(report.receipt).terms == report.terms


@pytest.mark.parametrize(
    "match, name",
    [("⾦", "radicals"), ("o\u02bcbr*", "apostrophe"), ("\u02bbiolani~", "okina"), ("yı%ldiz", "dotless"),
     ("۱۳==", "digits"), ("\u200ere\u200cbate", "zero width"), ("№77", "symbol")],
)  # fmt: skip
def test_patterns_and_bare_words_are_read_alike_by_the_command(cluster, both, match, name):
    assert ids(both.search(filter={"match": match})) == [f"{name} 0", f"{name} 1"]
    found = cluster.run("search", both.name, match, "--syntax=dtsearch")
    assert f"{name} 0" in found and f"{name} 1" in found


def test_a_broken_word_does_not_swallow_an_operator(both):
    with pytest.raises(tideline.InvalidRequest, match=r"U\+00AD"):
        both.explain("kick\xad\nand back", syntax="dtsearch")


def test_a_highlight_spans_a_broken_word_wherever_a_long_text_is_cut(cluster):
    word = SPELLINGS["soft hyphen"][0]
    cases = collection(cluster, {str(at): "x" * at + f" {word}" for at in range(4080, 4100)})
    found = cases.search(text="kickback", k=100, include=["highlights"])
    assert [[span.text for span in hit.highlights] for hit in found] == [[word]] * 20


def test_earlier_rules_read_a_request_as_they_did(cluster):
    cases = collection(
        cluster, {"a": "定⾦ O\u02bcBrien kick back", "b": "定金 O'Brien kickback"}, token_rule=2
    )
    for asked in ["O\u02bcBrien", "kick\xad\nback"]:
        assert ids(cases.search(text=asked)) == ids(cases.search(filter={"match": f'"{asked}"'})) == ["a"]
    assert ids(cases.search(text="⾦")) == []
    with pytest.raises(tideline.InvalidRequest, match=r"U\+2FA6"):
        cases.search(filter={"match": "⾦"})


def test_receipts_of_respelled_requests_verify(cluster, both):
    Path("terms.txt").write_text("定⾦\nsubject:o\u02bcbr*")
    replies = cluster.run("search", both.name, "⾦ kickback", "--match=⻔", "--json")
    replies += cluster.run("terms", both.name, "terms.txt", "--json")
    replies += cluster.run("explain", both.name, "o\u02bcbr*", "--json")
    Path("replies.json").write_text(replies)
    Path("signers.json").write_text(cluster.run("signers"))
    cluster.run("backup", both.name, "--archive=archive")
    verified = cluster.run("verify", "replies.json", "--archive=archive", "--signers=signers.json")
    assert verified.count("\nVERIFIED") == 3


def test_the_published_examples_are_right(cluster):
    page = (ROOT / "docs/reference/scores.md").read_text()
    rows = re.findall(r"^\| `(.*?)` \|(.*)\|(.*)\|(.*)\|$", page, re.MULTILINE)
    assert len(rows) > 5
    by_rule = [collection(cluster, {}, token_rule=rule) for rule in (3, 2, 1)]
    for text, *cells in rows:
        wanted = None
        for cases, cell in zip(by_rule, cells, strict=True):
            wanted = re.findall("`(.*?)`", cell) or wanted
            assert cases.explain(f'"{text}"').match.strip('"').split() == wanted


def test_the_program_agrees_with_a_reader_of_the_manual(both):
    blocks = [
        (0xA0, 0x700),
        (0x900, 0xA00),
        (0xD00, 0xD80),
        (0x1E00, 0x2500),
        (0x2E80, 0x2FE0),
        (0x3041, 0x3100),
    ]
    blocks += [(0x3280, 0x3400), (0xF900, 0xFF00)]
    known = [chr(n) for block in blocks for n in range(*block) if unicodedata.category(chr(n)) != "Cn"]
    known = [it for it in known if it not in "“”⺕"]  # That radical's ideograph is of Unicode 15.
    rng, glue = random.Random(3), [*"ab1 и.\n\xad¬\u0301\u0306\u200b\u0640", "\xad\n"]
    pieces = [rng.choice(glue) + it + rng.choice(glue) for it in known]
    for start in range(0, len(pieces), 50):
        text = "".join(pieces[start : start + 50])
        assert both.explain(f'"{text}"').match.strip('"').split(" ") == third_rule.tokens(text), ascii(text)
