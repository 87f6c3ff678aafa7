"""`explain` and the term report, from the command line and from Python."""

import csv
import io
import json
from pathlib import Path

import pytest

import tideline
from support import corpus

TERMS = {'"price fixing"': "price fixing", "rig*": "rigging", "audit": "audit", "absent": "absent"}


@pytest.fixture
def mail(cluster, request):
    """Records, in families of three but for every seventh, and a collection of them."""
    records, _ = corpus(400)
    for number, record in enumerate(records):
        record.update({"family": f"f{number // 3}"} if number % 7 else {})
    attributes = {"custodian": "keyword", "date": "integer", "privileged": "boolean", "family": "keyword"}
    collection = cluster.client().create_collection(request.node.name[:40], attributes=attributes)
    collection.upload(records)
    return records, collection


def by_hand(records, searched, counted):
    """Each term's figures and then the total's, of the `counted` records."""
    hit = [{it["id"] for it in searched if words in it["text"]} for words in TERMS.values()]
    once = {it["id"] for it in records if sum(it["id"] in ids for ids in hit) == 1}
    here = {it["id"] for it in counted}
    for ids in [*hit, set().union(*hit)]:
        families = {it["family"] for it in records if it["id"] in ids and "family" in it}
        relatives = {it["id"] for it in records if it.get("family") in families}
        yield tideline.Counts(len(ids & here), len((ids | relatives) & here), len(ids & once & here))


def test_the_term_report_counts_as_one_would_by_hand(cluster, mail):
    records, collection = mail
    searched = [record for record in records if record["custodian"] != "c1"]
    others = {"not": {"eq": {"custodian": "c1"}}}
    report = collection.terms(list(TERMS), filter=others, families="family", split="custodian")
    assert report.documents == len(searched)
    assert [*(term.counts for term in report.terms), report.total] == list(
        by_hand(records, searched, records)
    )
    assert [group.value for group in report.split] == sorted({record["custodian"] for record in records})
    for group in report.split:
        counted = [record for record in records if record["custodian"] == group.value]
        assert [*group.terms, group.total] == list(by_hand(records, searched, counted))
    assert report.to_pandas()["hits"].sum() == sum(term.counts.hits for term in report.terms)

    Path("terms.txt").write_text("# agreed on Monday\n\n" + "\n".join(TERMS))
    collection.write([{"id": "late", "text": "audit"}])
    flags = ["--where=custodian!=c1", "--families=family", "--csv", "--snapshot", report.snapshot]
    table = list(csv.reader(io.StringIO(cluster.run("terms", collection.name, "terms.txt", *flags))))
    expected = [(it.term, *vars(it.counts).values()) for it in report.terms]
    assert table[1:5] == [[str(cell) for cell in row] for row in expected]


def test_dtsearch_terms_are_shown_beside_their_translations(cluster, cases):
    Path("terms.txt").write_text("price fixing and bid or rig~\n")
    output = cluster.run("terms", "cases", "terms.txt", "--syntax=dtsearch", "--split=custodian", "--csv")
    first = next(csv.DictReader(io.StringIO(output.lstrip("\ufeff"))))
    assert (first["read_as"], first["approximate"]) == ('"price fixing" AND (bid OR rig~)', "rig~")
    assert int(first["hits"]) == cases.search(filter={"match": first["read_as"]}, count=True).count


def test_explain_names_the_words_of_each_pattern(cluster, cases):
    count = cases.search(filter={"match": "rigging"}, count=True).count
    assert cases.explain("rig* OR zz?").expansions == {"rig*": {"rigging": count}, "zz?": {}}
    assert f"rig~ rigging {count}" in " ".join(cluster.run("explain", "cases", "rig~").split())
    with pytest.raises(tideline.InvalidRequest, match=r"(?s)terms\[0\]: at position 1.*terms\[2\]"):
        cases.terms(["-draft", "bid", "a b"])


def test_reports_rerun_and_verify_unless_they_are_altered(cluster, mail):
    _, collection = mail
    Path("terms.txt").write_text("\n".join(TERMS))
    flags = ["--families=family", "--split=privileged", "--json", "--receipt=receipt.json"]
    replies = cluster.run("terms", collection.name, "terms.txt", *flags)
    replies += cluster.run("explain", collection.name, "pric* and rig~", "--syntax=dtsearch", "--json")
    Path("replies.json").write_text(replies)
    collection.write(delete=["D00001"])
    assert cluster.run("rerun", "replies.json") == replies
    cluster.run("backup", collection.name, "--archive=archive")
    Path("signers.json").write_text(cluster.run("signers"))
    verdicts = cluster.run("verify", "replies.json", "--archive=archive", "--signers=signers.json")
    assert verdicts.count("\nVERIFIED") == 2

    altered = json.loads(cluster.run("rerun", "receipt.json"))
    altered["terms"][0]["hits_with_families"] += 1
    Path("altered.json").write_text(json.dumps(altered))
    assert "not those of their receipt" in cluster.refuse("rerun", "altered.json")


def test_a_lone_term_is_all_unique_and_every_bad_one_is_named(cluster, cases):
    Path("terms.txt").write_text("audit\n")
    _, hits, unique = cluster.run("terms", "cases", "terms.txt").splitlines()[1].split()
    assert hits == unique != "0"
    Path("terms.txt").write_text("audit\n\nbid AND\n#smith\n# a comment\n-draft\nsubject:spam\nbid\n")
    refusal = cluster.refuse("terms", "cases", "terms.txt")
    assert [line for line in range(1, 9) if f"terms.txt: line {line}: at position" in refusal] == [3, 4, 6, 7]
