"""The later token rules, which fold accents, beside the first."""

import json
import uuid
from pathlib import Path

import pytest

import tideline
from archive_reader import newest_record
from old_clusters import upgraded

TEXTS = {
    "a": ("José Muñoz signed the résumé", "Jose Munoz signed the resume"),
    "b": ("jose MUN\u0303OZ, and José again", "jose MUNOZ, and Jose again"),
    "c": ("Wałęsa naïvely read Ωμέγα", "Walesa naively read Ωμεγα"),
    "d": ("عَقْد ـــ بيـــع", "عقد بيع"),
    "e": ("שָׁלוֹם мой", "שלום мой"),
    "f": ("мои resumes", "мои resumes"),
}
KINDS = {"subject": "text", "name": "keyword"}


def filled(cluster, spelling=0, **settings):
    cases = cluster.client().create_collection(uuid.uuid4().hex, attributes=KINDS, **settings)
    texts = {id: both[spelling] for id, both in TEXTS.items()}
    cases.write({"id": id, "text": text, "subject": text, "name": text} for id, text in texts.items())
    return cases


def ids(cases, **query):
    return "".join(sorted(hit.id for hit in cases.search(**query)))


@pytest.fixture(scope="module", params=[2, 3])
def folded(cluster, request):
    return filled(cluster, token_rule=request.param)


@pytest.mark.parametrize(
    "match, found",
    [
        ('"jose munoz"', "ab"),
        ('"JOSÉ MUÑOZ"', "ab"),
        ("mun* AND muñ?z AND *ñoz", "ab"),
        ("muñ%os", "ab"),
        ("résumés~", "af"),
        ("naive~ W/1 walesa", "c"),
        ("subject:(ωμεγα OR munóz) AND NOT ágain", "ac"),
        ('"عقد بيع" AND "عُقـد ـ بَيع"', "d"),
        ("שלום", "e"),
        ("мой", "e"),
        ("мои", "f"),
    ],
)
def test_accents_count_neither_in_a_text_nor_in_a_search(folded, match, found):
    assert ids(folded, filter={"match": match}) == found


def test_scores_are_those_of_the_plain_texts(cluster, folded):
    plain = filled(cluster, spelling=1, token_rule=1)
    for marked, unmarked in [*TEXTS.values(), ("josé jose ـ", "jose jose")]:
        assert folded.search(text=marked).hits == plain.search(text=unmarked).hits != []


def test_highlights_are_of_the_original_text(folded):
    found = folded.search(text="jose munoz بيع", include=["highlights"])
    assert {hit.id: [span.text for span in hit.highlights] for hit in found} == {
        "a": ["José", "Muñoz"],
        "b": ["jose", "MUN\u0303OZ", "José"],
        "d": ["بيـــع"],
    }


def test_like_folds_only_case_and_a_tatweel_is_no_word(folded):
    assert ids(folded, filter={"like": {"name": "JOSÉ *"}}) == "a"
    assert ids(folded, text="ـــ") == ""
    for match in ["ـــ", "ـ*", '"* ـ"', "ـ~", "ـ%ع"]:
        with pytest.raises(tideline.InvalidRequest, match="tatweel"):
            folded.search(filter={"match": match})


def test_reports_show_the_words_as_they_are_searched(folded):
    explained = folded.explain("émile* OR muñ* OR mun* OR jos*")
    assert explained.match == "emile* OR mun* OR mun* OR jos*"
    assert explained.expansions == {"emile*": {}, "jos*": {"jose": 2}, "mun*": {"munoz": 2}}
    [term] = folded.terms(["José Munoz"], syntax="dtsearch").terms
    assert (term.term, term.match, term.counts.hits) == ("José Munoz", '"jose munoz"', 2)


def test_a_put_that_names_no_rule_fits_either(cluster):
    for rule, other in [(1, 2), (2, 1)]:
        name = uuid.uuid4().hex
        cluster.run("collection", "create", name, f"--token-rule={rule}", "--shards=4")
        assert cluster.client().create_collection(name).describe()["token_rule"] == rule
        cluster.client().create_collection(name, token_rule=rule)
        with pytest.raises(tideline.Conflict):
            cluster.client().create_collection(name, token_rule=other)
    with pytest.raises(tideline.InvalidRequest, match="token_rule"):
        cluster.client().create_collection("fourth", token_rule=4)


@pytest.mark.parametrize("rule, found", [(1, "b"), (2, "ab"), (3, "ab")])
def test_receipts_archives_and_restores_keep_the_rule(cluster, rule, found):
    cases = filled(cluster, token_rule=rule)
    Path("terms.txt").write_text("muñoz\nsubject:jos*")
    replies = cluster.run("search", cases.name, "jose", "--json")
    replies += cluster.run("terms", cases.name, "terms.txt", "--json")
    replies += cluster.run("explain", cases.name, "émile* OR muñ*", "--json")
    Path("replies.json").write_text(replies)
    Path("signers.json").write_text(cluster.run("signers"))
    verify = ["verify", "replies.json", "--archive=archive", "--signers=signers.json"]
    cluster.run("backup", cases.name, "--archive=archive")
    assert cluster.run(*verify).count("\nVERIFIED") == 3

    receipt = cases.search(text="jose").receipt
    assert receipt["scoring"] == rule
    with pytest.raises(tideline.InvalidRequest, match="signature"):
        cluster.client().rerun(receipt | {"scoring": rule % 3 + 1})

    cluster.run("collection", "drop", cases.name, "--yes")
    cluster.run("restore", cases.name, "--archive=archive")
    assert (cases.describe()["token_rule"], ids(cases, text="jose")) == (rule, found)
    assert cluster.run("rerun", "replies.json") == replies

    path = newest_record(Path("archive", cases.name))
    record = json.loads(path.read_text())
    record["manifest"]["seal"]["settings"]["token_rule"] = rule % 3 + 1
    path.write_text(json.dumps(record))
    assert "signature" in cluster.refuse(*verify)


def test_a_collection_keeps_the_first_rule_through_an_upgrade():
    with upgraded("first_token_rule") as (cluster, notes):
        client = cluster.client()
        assert filled(cluster).describe()["token_rule"] == 3
        old = client.create_collection(notes["name"], attributes=KINDS)
        assert old.describe()["token_rule"] == 1
        assert [hit.id for hit in client.rerun(notes["receipt"])] == ["b"] == list(ids(old, text="jose"))
