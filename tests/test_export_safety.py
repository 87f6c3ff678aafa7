"""What keeps an export from giving away too much, or from passing off a part as the whole."""

import csv
import json
import uuid
from functools import partial
from pathlib import Path

import pytest

from test_review import exported


def collection_of(cluster, kinds, *records, **settings):
    """The records get the ids a, b, c and so on."""
    collection = cluster.client().create_collection(uuid.uuid4().hex, attributes=kinds, **settings)
    collection.write({"id": id} | record for id, record in zip("abcdefgh", records, strict=False))
    return collection


def column(cluster, name, kind, *values):
    return collection_of(cluster, {name: kind}, *({} if value is None else {name: value} for value in values))


def refusal(cluster, collection, *flags):
    said = cluster.refuse("export", collection.name, *flags, "-o", "refused.dat")
    assert not list(Path().glob("refused*"))
    return said


MARKS = [
    ("privileged", "boolean", False, True, "privileged=true"),
    ("Privileged", "integer", 0, 1, "Privileged=1"),
    ("IsPriv", "integer", 0, -1, "IsPriv=-1"),
    ("PRIVILEGED", "keyword", "No", "Yes", "PRIVILEGED=Yes"),
    ("priv", "keyword", " n ", "Redact", "priv=Redact"),
    ("privilege_type", "keyword", "Not Privileged", "AC; WP", 'privilege_type="AC; WP"'),
    ("privilege", "keywords", ["None"], ["no", "Attorney-Client"], "privilege=Attorney-Client"),
    ("not_privileged", "boolean", True, False, "not_privileged=false"),
    ("tags", "keywords", ["not privileged", "private"], ["not privileged", "PRIV"], "tags=PRIV"),
    ("ACP", "boolean", False, True, "ACP=true"),
    ("Withheld", "keyword", "N", "Y", "Withheld=Y"),
    ("tags", "keywords", ["accounts", "do not withhold"], ["Atty-Client"], "tags=Atty-Client"),
    ("doc_type", "keyword", "Email", "Privileged", "doc_type=Privileged"),
    ("coding", "keyword", "No Privilege", "Hot: No Privileged: Yes", "coding=Hot: No Privileged: Yes"),
    ("designation", "keyword", "Non-Privileged", "Work Product", "designation=Work Product"),
    ("Redact", "boolean", False, True, "Redact=true"),
    ("Needs Redaction", "keyword", "No redactions", "Partial", "Needs Redaction=Partial"),
    ("redactions", "integer", 0, 3, "redactions=3"),
    ("redact_for", "keyword", "N/A", "PII but not privileged", "redact_for=PII but not privileged"),
    ("privilege", "keyword", "No", "Advice (not redacted)", "privilege=Advice (not redacted)"),
    ("tags", "keywords", ["unredacted", "do not redact"], ["To Redact"], "tags=To Redact"),
]
# Of these kinds, what counts is that the attribute is there.
MARKS_BY_PRESENCE = [
    ("privilege_basis", "text", None, "Legal advice of counsel", "privilege_basis~*"),
    ("Redaction Notes", "text", None, "Names on page 2", "Redaction Notes~*"),
    ("privilege_asserted", "date", None, "2001-12-07", "privilege_asserted~*"),
]


@pytest.mark.parametrize("name, kind, clear, marked, condition", MARKS)
def test_an_export_stops_at_any_mark_of_privilege(cluster, name, kind, clear, marked, condition):
    cases = column(cluster, name, kind, clear, marked, clear)
    said = refusal(cluster, cases)
    assert "(1 in all, such as b)" in said and f"--withhold '{condition}' leaves" in said
    others = [f"--not-privileged={name}"] * (name in ["tags", "coding", "designation"])
    assert exported(cluster, cases, "--withhold", condition, *others) == "ac"
    assert exported(cluster, cases, "--include-privileged") == "abc"
    assert exported(cluster, cases, "--not-privileged", condition, *others) == "abc"
    assert exported(cluster, cases, "--limit=1", *others) == "a"

    before = ["--withhold", condition, f"--snapshot={cases.describe()['snapshot']}"]
    cases.write(patch=[{"id": "c", "set": {name: marked}}])
    assert "c has come under" in refusal(cluster, cases, *before, *others)
    assert "c has come under a mark of privilege" in refusal(
        cluster, cases, before[2], "--where=_id!=b", *others
    )


@pytest.mark.parametrize("name, kind, clear, marked, condition", MARKS_BY_PRESENCE)
def test_an_export_stops_at_a_text_or_date_of_privilege(cluster, name, kind, clear, marked, condition):
    cases = column(cluster, name, kind, clear, marked, clear)
    said = refusal(cluster, cases)
    assert "(1 in all, such as b)" in said and f"--withhold '{condition}' leaves" in said
    assert exported(cluster, cases, "--withhold", condition) == "ac"
    assert exported(cluster, cases, "--not-privileged", name) == "abc"

    before = [f"--snapshot={cases.describe()['snapshot']}", "--where=_id!=b"]
    cases.write([{"id": "c", name: marked}])
    assert "c has come under a mark of privilege" in refusal(cluster, cases, *before)


def test_a_text_that_says_no_or_only_mentions_redaction_is_no_mark(cluster):
    kinds = {"privilege_basis": "text", "subject": "keyword", "redacted": "keyword"}
    record = {"privilege_basis": "Not privileged", "subject": "Please redact", "redacted": "No"}
    assert exported(cluster, collection_of(cluster, kinds, record, {"privilege_basis": "no"})) == "ab"


def test_a_third_value_stops_an_export_that_withholds_the_second(cluster):
    cases = column(cluster, "privileged", "keyword", "No", "Yes", "Redact")
    assert 'did you mean "Yes"' in refusal(cluster, cases, "--withhold=privileged=true")
    assert "--withhold 'privileged=Redact'" in refusal(cluster, cases, "--withhold=privileged=Yes")
    assert exported(cluster, cases, "--withhold=privileged!=No") == "a"
    assert exported(cluster, cases, "--where=privileged=Yes") == "b"


def test_all_relatives_lets_no_privileged_hit_through(cluster):
    kinds = {"family": "keyword", "privileged": "boolean"}
    cases = collection_of(
        cluster, kinds, {"family": "f", "text": "bid"}, {"family": "f", "text": "advice", "privileged": True}
    )
    flags = ["--families=family", "--all-relatives"]
    assert exported(cluster, cases, "--match=bid", *flags) == "ab"
    assert "such as b" in refusal(cluster, cases, "--match=advice", *flags)


def test_a_load_file_has_the_reviewers_work_only_if_it_is_named(cluster):
    kinds = {"DateSent": "date", "from": "keyword", "to": "keywords", "is_attachment": "boolean"}
    work = {
        "tags": "keywords",
        "hot": "boolean",
        "assessment": "keyword",
        "notes": "text",
        "grade": "integer",
    }
    cases = collection_of(cluster, kinds | work, {"assessment": "damaging"})

    def columns(name, *flags):
        said = cluster.run(
            "export", cases.name, "--no-text", "--not-privileged=assessment", *flags, "-o", name
        )
        heading = Path(name).read_text("utf-8-sig").splitlines()[0].replace("þ", "").replace("\x14", ",")
        return set(next(csv.reader([heading]))) - {"id", "rank", "score"}, said

    for name in ["out.dat", "out.CSV"]:
        found, said = columns(name)
        assert found == set(kinds) and "assessment, grade, hot, notes, tags" in said
        assert columns(name, "--omit=tags,to")[0] == set(kinds) - {"to"}
        assert columns(name, "--attributes=tags,from")[0] == {"tags", "from"}
        assert columns(name, "--all-attributes")[0] == set(kinds | work)


@pytest.mark.parametrize(
    "kind, values, condition, hint",
    [
        ("keyword", ["Yes", "No"], "field=true", 'did you mean "Yes"'),
        ("keyword", ["Yes", "No"], "field!=true", 'did you mean "Yes"'),
        ("keyword", ["Yes", "YES", "y "], "field=Yes", 'also has this value as "YES", "y "'),
        ("keyword", ["lay", "skilling"], "field=Lay", 'did you mean "lay"'),
        ("keyword", ["lay", "skilling"], "field=lay,skilling", 'values are "lay", "skilling"'),
        ("keyword", ["a@firm.com"], "field~@firm.com", "no document has"),
        ("keyword", ["900", "1500"], "field>1000", "letter by letter"),
        ("keyword", ["12/07/2001"], "field>=2001-01-01", "letter by letter"),
        ("keyword", ["a"], "_id=z", "no document has"),
        ("keywords", [["clawback"]], "field=clawbak", 'did you mean "clawback"'),
        ("keywords", [["clawback"], ["Clawback"]], "field=clawback", '"Clawback", which'),
        ("integer", [0, 1], "field=true", "holds integers"),
        ("integer", [0, -1], "field=1", 'values are "-1", "0"'),
        ("boolean", [True], "field=ture", "true or false"),
    ],
)
def test_a_condition_that_cannot_hold_is_refused(cluster, kind, values, condition, hint):
    cases = column(cluster, "field", kind, *values)
    for flag in ["--withhold", "--where"]:
        assert hint in refusal(cluster, cases, flag, condition)
    assert hint in cluster.refuse("patch", cases.name, "--where", condition, "--unset=field")


def test_conditions_that_are_meant_as_they_stand_run(cluster):
    kinds = {"tag": "keyword", "hot": "boolean", "size": "integer"}
    cases = collection_of(cluster, kinds, {"tag": "x", "hot": True, "size": 1}, {"tag": "X"}, {"tag": "10"})
    found = partial(exported, cluster, cases, "--not-privileged=tag", "--not-privileged=hot")
    assert found('--where=tag="x"') == "a"
    assert found("--where=tag~x") == "ab"
    assert found('--where=tag<"9"') == "c"
    assert found("--withhold=hot=Yes") == "bc"
    assert found("--where=hot=no") == found("--where=size>1") == ""
    assert found("--withhold=tag=clawback", "--allow-absent-values") == "abc"
    assert "can meet both" in refusal(cluster, cases, "--where=size=1", "--where=size=2")
    search = cluster.spawn("search", cases.name, "--where=tag=nobody")
    assert "no document has such a value" in search.communicate()[1] and search.returncode == 0
    assert 'did you mean "10"' in cluster.refuse("search", cases.name, "--where=tag=100")


def test_a_misspelt_scope_is_refused(cluster):
    cases = collection_of(cluster, {"matter": "keyword"}, {"matter": "acme"}, cluster_by="matter")
    assert "no document is in this scope" in refusal(cluster, cases, "--scope=acne")


@pytest.fixture
def mail(cluster):
    texts = ["Müller spoke of price fixing", "the bid was rigged", "lunch", "東京"]
    return collection_of(cluster, {}, *({"text": text} for text in texts))


@pytest.mark.parametrize(
    "content",
    [
        "1. “price fixing” and Müller\r\n2. bid w/5 rig*\r\n".encode("cp1252"),
        "•\tprice fixing\r\n•\tbid w/5 rig*\r\n".encode("cp1252"),
        "(a)\tprice fixing;\v(b)\tbid w/5 rig*.\r".encode("utf-8-sig"),
        '1\t"""price fixing"" and Müller"\r\n\t\r\n2\tbid w/5 rig*\r\n'.encode("utf-16"),
        b'1,"""price fixing"" or nothing",\r\n,,\r\n2,bid w/5 rig*,\r\n',
    ],
)
def test_a_term_list_is_read_as_word_and_excel_save_it(cluster, mail, content):
    Path("terms.txt").write_bytes(content)
    assert exported(cluster, mail, "--term-list=terms.txt", "--syntax=dtsearch") == "ab"
    report = json.loads(cluster.run("terms", mail.name, "terms.txt", "--syntax=dtsearch", "--json"))
    assert [term["hits"] for term in report["terms"]] == [1, 1]


def test_a_term_list_never_finds_nothing_in_silence(cluster, mail):
    flags = ["--term-list=terms.txt", "--syntax=dtsearch"]
    for content, hint in [
        ("\n1 price\n2 bid", "line 2: it seems to begin with its number"),
        ("price\t12\nbid\t3", "line 1: it has several columns"),
        ("A price", 'line 1: "a price"'),
    ]:
        Path("terms.txt").write_text(content)
        assert hint in refusal(cluster, mail, *flags)
    Path("terms.txt").write_text("price\nbid near rigged")
    _, notes = cluster.spawn("export", mail.name, *flags, "-o", "out.csv").communicate()
    assert 'line 2: "bid near rigged"' in notes and Path("out.csv").exists()
    Path("terms.txt").write_bytes("東京\n価格を決める会議".encode("shift_jis"))
    assert "--encoding" in refusal(cluster, mail, *flags)
    assert exported(cluster, mail, *flags, "--encoding=shift_jis") == "d"


def test_the_api_takes_the_numbers_off_a_term_list(cluster, mail):
    report = mail.terms(["1. price", "2. bid w/5 rig*"], syntax="dtsearch")
    assert [(it.term, it.counts.hits) for it in report.terms] == [("price", 1), ("bid w/5 rig*", 1)]
    assert cluster.client().rerun_report(report.receipt).terms == report.terms
    sound = ["price,fixing", '"price\tAND bid"', "1\tOR\tlunch"]
    assert [(it.term, it.counts.hits) for it in mail.terms(sound).terms] == list(
        zip(sound, [1, 0, 1], strict=True)
    )
    request = {"terms": ["1 price", "2 bid"], "syntax": "dtsearch"}
    url = f"{cluster.urls[0]}/v1/collections/{mail.name}/terms"
    assert cluster.http.post(url, json=request).json()["terms"][0]["match"] == '"1 price"'
    assert "terms[0]: it seems to begin" in cluster.http.post(url, json=request | {"pasted": True}).text


def test_the_window_of_rank_fusion_is_not_passed_off_as_all_matches(cluster, cases):
    flags = ["price", "--like=D00007", "--include-privileged"]
    query = {"text": "price", "vector": cases.document("D00007").vector}
    fused = cases.search(**query, count=True).count
    assert f"only {fused} of the 3000 documents" in refusal(cluster, cases, *flags)
    assert "window" in refusal(cluster, cases, *flags, "--limit=2500")
    said = cluster.run("export", "cases", *flags, f"--limit={fused}", "-o", "out.csv")
    assert f"Exported {fused} of 3000 matches" in said and "window" in said
    assert "10 of 3000 matches" in cluster.spawn("search", "cases", *flags[:2]).communicate()[1]
    assert "window" in cluster.spawn("search", "cases", *flags[:2], "--json").communicate()[1]
    request = query | {"vector": query["vector"].tolist(), "count": True}
    reply = cluster.http.post(f"{cluster.urls[0]}/v1/collections/cases/search", json=request)
    assert reply.headers["Tideline-Cut-By-Window"] == "1000"
    with pytest.raises(ValueError, match=f"only {fused} of the 3000 matches"):
        cases.ranking(**query)
    assert cases.ranking(**query, fusion={"rrf": {}}).cut_by_window == 1000
    assert len(cases.ranking(**query, filter={"eq": {"custodian": "c1"}})) == 1000
    few = [*flags, "--where=custodian=c1"]
    assert "Exported 1000 of 1000" in cluster.run("export", "cases", *few, "-o", "out.csv")
