"""Lists, dates, sorts, samples, facets and families, through the Python client and the command line."""

import csv
import hashlib
import json
import subprocess
import uuid
from datetime import UTC, date, datetime, timedelta, timezone
from pathlib import Path

import pandas as pd
import pyarrow.parquet as pq
import pytest

import tideline
from support import PROGRAM, Proxy
from test_import_again import new_key

ATTRIBUTES = {"family": "keyword", "to": "keywords", "sent": "date", "subject": "text"}
TEXAS = timezone(timedelta(hours=-6))
MAIL = [
    {"id": "a", "text": "the bid", "family": "1", "to": ["=x;y", "lay@enron.com"], "sent": date(2001, 12, 7)},
    {
        "id": "b",
        "text": "attached",
        "family": "1",
        "to": [],
        "sent": datetime(2001, 11, 30, 19, tzinfo=TEXAS),
    },
    {"id": "c", "text": "lunch", "family": "2", "to": ["Jeff@Comcast.net"], "sent": "1969-12-31"},
    {"id": "d", "text": "a bid", "to": ["lay@enron.com", "lay@enron.com"], "subject": "Re: bids"},
]
PLAIN_TAGS = "--not-privileged=tags"
EVERYTHING = {"include": ["text", "attributes"]}


def create(cluster):
    return cluster.client().create_collection(uuid.uuid4().hex, attributes=ATTRIBUTES)


@pytest.fixture(scope="module")
def mail(cluster):
    mail = create(cluster)
    mail.upload(MAIL)
    return mail


def ids(hits):
    return "".join(hit.id for hit in hits)


def test_dates_come_back_in_utc_and_an_empty_list_is_no_value(mail):
    assert mail.document("b").attributes == {"family": "1", "sent": "2001-12-01T01:00:00.000Z"}
    assert ids(mail.search(filter={"range": {"sent": {"lte": date(2001, 12, 1)}}})) == "bc"
    with pytest.raises(tideline.InvalidRequest, match="offset"):
        mail.write([{"id": "naive", "sent": datetime(2001, 12, 7, 13, 14)}])


def test_a_sorted_ranking_is_paged_through_gaps_and_a_sample_can_be_drawn_by_anyone(mail):
    newest = list(mail.ranking(sort={"by": "sent", "descending": True}, page_size=1))
    assert (ids(newest), newest[0].sort, newest[3].sort) == ("abcd", "2001-12-07T00:00:00.000Z", None)
    assert ids(mail.ranking(sort={"by": "family"}, page_size=1)) == "abcd"
    drawn = sorted("abcd", key=lambda id: hashlib.sha256(f"seed\0{id}".encode()).digest())
    assert ids(mail.ranking(sort={"sample": "seed"}, page_size=3)) == "".join(drawn)


def test_facets_count_a_document_once_for_a_value_and_are_rerun(cluster, mail):
    answer = mail.search(k=1, facets={"to": {"top": 1}, "sent": {"per": "year"}})
    assert answer.facets == {"to": {"lay@enron.com": 2}, "sent": {"1969": 1, "2001": 2}}
    assert cluster.client().rerun(answer.receipt).facets == answer.facets


def test_attributes_can_be_added(cluster):
    mail = create(cluster)
    mail.add_attributes({"responsive": "boolean"})
    cluster.run("collection", "add-attributes", mail.name, "responsive:boolean,tags:keywords")
    assert "can't change" in cluster.refuse("collection", "add-attributes", mail.name, "tags:keyword")
    mail.write([{"id": "a", "responsive": True, "tags": ["hot"]}])
    assert ids(mail.search(filter={"eq": {"tags": "hot"}})) == "a"


def test_the_command_line_sorts_filters_and_counts(cluster, mail):
    found = json.loads(cluster.run("search", mail.name, "--where=to~*@comcast.NET", "--json"))
    assert [hit["id"] for hit in found["hits"]] == ["c"]
    flags = ["--where=sent>=2001-12-01", "--sort=sent", "--facet=sent:day", "--facet=family"]
    lines = [line.split() for line in cluster.run("search", mail.name, *flags).splitlines()]
    assert lines[1] == ["1", "b", "2001-12-01T01:00:00.000Z", "attached"]
    assert ["2001-12-07", "1"] in lines and ["1", "2"] in lines


def test_an_export_has_families_and_is_sorted(cluster, mail):
    flags = ["--match=bid", "--families=family", "--sort=sent", "--page-size=1", "-o", "out.csv"]
    cluster.run("export", mail.name, *flags)
    with open("out.csv", encoding="utf-8-sig", newline="") as file:
        rows = [(row["id"], row["to"]) for row in csv.DictReader(file)]
    assert rows == [("b", ""), ("a", '"=x;y";lay@enron.com'), ("d", "lay@enron.com;lay@enron.com")]
    assert len(Path("out.csv.receipts.jsonl").read_text().splitlines()) == 3
    cluster.run("rerun", "out.csv.receipts.jsonl")


@pytest.mark.parametrize("name, ignored", [("out.jsonl", "score,score_bits"), ("out.parquet", "rank,score")])
def test_the_new_types_survive_an_export_and_an_import(cluster, mail, name, ignored):
    cluster.run("export", mail.name, "-o", name)
    copy = create(cluster)
    cluster.run("import", copy.name, name, "--ignore", ignored)
    assert copy.search(**EVERYTHING).hits == mail.search(**EVERYTHING).hits
    if name.endswith(".parquet"):
        first = pq.read_table(name).to_pylist()[0]
        assert (first["to"], first["sent"]) == (MAIL[0]["to"], datetime(2001, 12, 7, tzinfo=UTC))


@pytest.mark.parametrize("unit", ["ms", "us", "ns"])
def test_pandas_times_are_read_from_a_frame_and_from_parquet(cluster, unit):
    times = pd.to_datetime(["1969-12-31T23:59:59.9995Z", None]).floor(unit).as_unit(unit)
    frame = pd.DataFrame({"id": ["a", "b"], "sent": times})
    frame.to_parquet("in.parquet")
    uploaded, imported = create(cluster), create(cluster)
    uploaded.upload(frame)
    cluster.run("import", imported.name, "in.parquet")
    for mail in (uploaded, imported):
        attributes = [hit.attributes for hit in mail.search(**EVERYTHING)]
        assert attributes == [{"sent": "1969-12-31T23:59:59.999Z"}, {}]


def test_parquet_with_an_unsupported_compression_is_refused_with_advice(cluster, mail):
    pd.DataFrame({"id": ["a"]}).to_parquet("in.parquet", compression="brotli")
    assert "write it again with snappy" in cluster.refuse("import", mail.name, "in.parquet")


@pytest.fixture
def coded(cluster):
    """Two families that mention a bid. The attachment of the first is privileged."""
    kinds = {"family": "keyword", "privileged": "boolean", "tags": "keywords"}
    coded = cluster.client().create_collection(uuid.uuid4().hex, attributes=kinds)
    texts = {"a": "the rigged bid", "b": "advice", "c": "a bid", "d": "price list", "e": "lunch"}
    families = dict(zip("abcde", "aacce", strict=True))
    coded.write({"id": id, "text": texts[id], "family": families[id], "tags": ["secret"]} for id in texts)
    coded.write(patch=[{"id": "b", "set": {"privileged": True}}])
    return coded


def exported(cluster, collection, *flags):
    cluster.run("export", collection.name, *flags, "-o", "out.jsonl")
    return "".join(json.loads(line)["id"] for line in Path("out.jsonl").read_text().splitlines())


def test_a_privileged_relative_is_exported_only_on_purpose(cluster, coded):
    flags = [PLAIN_TAGS, "--match=bid", "--families=family"]
    refusal = cluster.refuse("export", coded.name, *flags, "-o", "out.dat")
    assert "marked as privileged (1 in all, such as b)" in refusal
    assert not list(Path().glob("out*"))
    assert exported(cluster, coded, *flags, "--withhold=privileged=true") == "acd"
    assert exported(cluster, coded, *flags, "--withhold-families=privileged=true") == "cd"
    assert exported(cluster, coded, *flags, "--all-relatives") == "abcd"


def test_a_relative_that_a_condition_excludes_stops_the_export(cluster, coded):
    coded.write(patch=[{"id": "d", "add": {"tags": ["clawback"]}}])
    flags = [
        PLAIN_TAGS,
        "--match=bid",
        "--families=family",
        "--withhold=privileged=true",
        "--where=tags!=clawback",
    ]
    assert "with tags=clawback" in cluster.refuse("export", coded.name, *flags, "-o", "out.csv")
    assert exported(cluster, coded, *flags, "--withhold=tags=clawback") == "ac"


@pytest.mark.parametrize("name", ["out.jsonl", "out.csv", "out.dat", "out.parquet"])
@pytest.mark.parametrize("flag", ["--omit=tags,privileged", "--attributes=family"])
def test_an_export_can_leave_attributes_out(cluster, coded, name, flag):
    cluster.run("export", coded.name, flag, "--include-privileged", "-o", name)
    content = str(pq.read_table(name)) if name.endswith(".parquet") else Path(name).read_text()
    assert "family" in content
    assert not any(word in content for word in ("secret", "tags", "privileged"))


def test_a_misspelt_attribute_is_not_exported_by_mistake(cluster, coded):
    assert "did you mean `tags`" in cluster.refuse("export", coded.name, "--omit=tag", "-o", "out.csv")


def test_dtsearch_and_term_lists_choose_what_is_exported_and_patched(cluster, coded):
    assert exported(cluster, coded, PLAIN_TAGS, "--syntax=dtsearch", "bid and not rigged bid") == "c"
    flags = [PLAIN_TAGS, "--withhold=privileged=true", "--syntax=dtsearch"]
    assert exported(cluster, coded, *flags, "--match=bid and rig* or lunch") == "a"
    Path("terms.txt").write_text("# agreed\nrigged bid\nlunch or dinner\n")
    flags = ["--syntax=dtsearch", "--term-list=terms.txt", "--families=family"]
    cluster.run("patch", coded.name, *flags, "--add=tags=hit")
    assert ids(coded.search(filter={"eq": {"tags": "hit"}})) == "abe"


def test_families_go_with_a_boolean_search_and_not_with_a_ranking(cluster, coded):
    assert exported(cluster, coded, PLAIN_TAGS, "pric*", "--families=family", "--sort=family") == "cd"
    assert "--match" in cluster.refuse("search", coded.name, "price", "--families=family")


def test_a_lowercase_operator_among_words_gets_a_hint(cluster, coded):
    _, notes = cluster.spawn("search", coded.name, "bid and not rigged").communicate()
    assert "write AND or add --syntax dtsearch" in notes


@pytest.mark.parametrize(
    "flags, change",
    [
        ([], {"id": "c", "set": {"is_privileged": True}, "unset": ["tags"]}),
        (["--withhold=tags=clawback"], {"id": "c", "set": {"tags": ["clawback"]}}),
        (
            ["--families=family", "--withhold-families=tags=clawback"],
            {"id": "d", "add": {"tags": ["clawback"]}},
        ),
    ],
)
def test_an_export_stops_at_a_document_that_was_marked_since_its_snapshot(cluster, coded, flags, change):
    flags = [*flags, "--where=tags=secret", "--where=family=c", f"--snapshot={coded.describe()['snapshot']}"]
    coded.add_attributes({"is_privileged": "boolean"})
    coded.write(patch=[change | {"id": "e"}])
    assert exported(cluster, coded, *flags) == "cd"
    coded.write(patch=[change])
    assert "because c has come under" in cluster.refuse("export", coded.name, *flags, "-o", "late.dat")
    assert not list(Path().glob("late*"))
    assert exported(cluster, coded, *flags, "--ignore-later-marks") == "cd"


def test_an_export_stops_at_a_document_that_was_marked_and_then_deleted(cluster, coded):
    flags = [PLAIN_TAGS, "--withhold=privileged=true", f"--snapshot={coded.describe()['snapshot']}"]
    coded.write(delete=["d"])
    assert "d" in exported(cluster, coded, *flags)
    coded.write(patch=[{"id": "c", "set": {"privileged": True}}])
    coded.write(delete=["c"])
    coded.write(delete=["e"])
    assert "c has come under --withhold privileged=true" in cluster.refuse(
        "export", coded.name, *flags, "-o", "late.jsonl"
    )
    assert not Path("late.jsonl").exists()


def test_an_export_stops_at_a_document_that_was_marked_between_two_deletions(cluster, coded):
    flags = [PLAIN_TAGS, "--withhold=privileged=true", f"--snapshot={coded.describe()['snapshot']}"]
    coded.write(delete=["c"])
    for number in range(100):
        coded.write([{"id": f"filler-{number}"}])
    coded.write([{"id": "c", "text": "a bid", "privileged": True}])
    coded.write(delete=["c"])
    cluster.spawn("export", coded.name, *flags, "-o", "late.jsonl").communicate()
    assert not Path("late.jsonl").exists()


def test_the_receipts_of_an_export_hold_no_value_of_an_omitted_attribute(cluster, coded):
    coded.write(patch=[{"id": id, "set": {"family": "unmentionable"}} for id in "abcde"])
    flags = ["--sort=family", "--omit=family", "--include-privileged"]
    assert "--page-size" in cluster.refuse("export", coded.name, *flags, "--page-size=2", "-o", "out.jsonl")
    assert not list(Path().glob("out*"))
    exported(cluster, coded, *flags)
    assert "unmentionable" not in Path("out.jsonl.receipts.jsonl").read_text()


def test_a_condition_that_could_be_misread_is_refused_unless_its_value_is_quoted(cluster, coded):
    misread = ["tags==secret", "tags<>x", "tags=sec*", "tags!=*", "tags=~s", "tags=a;secret", "tags="]
    for condition in [*misread, "tags=“secret”", 'tags="a";"secret"']:
        for flag in ["--withhold", "--where"]:
            refusal = cluster.refuse("export", coded.name, flag, condition, "-o", "out.jsonl")
            assert "To mean these very characters" in refusal
    coded.write(patch=[{"id": "a", "set": {"tags": ["=a;*"]}}, {"id": "b", "set": {"tags": ['"q"']}}])
    coded.write(patch=[{"id": "b", "unset": ["privileged"]}])
    assert exported(cluster, coded, PLAIN_TAGS, '--withhold=tags="=a;*"') == "bcde"
    assert exported(cluster, coded, PLAIN_TAGS, "--withhold=tags='secret'") == "ab"
    assert exported(cluster, coded, PLAIN_TAGS, '--where=tags=""q""') == "b"


def test_an_export_that_is_sorted_by_an_omitted_attribute_does_not_hold_its_values(cluster, coded):
    flags = ["--sort=family", "--descending", "--include-privileged"]
    assert exported(cluster, coded, *flags, "--page-size=2") == "ecdab"
    assert '"sort"' in Path("out.jsonl").read_text()
    for omission in ["--omit=family", "--attributes=tags"]:
        assert exported(cluster, coded, *flags, omission) == "ecdab"
        assert '"sort"' not in Path("out.jsonl").read_text()


def test_an_export_stops_at_a_text_that_was_marked_and_then_replaced(cluster, coded):
    flags = [PLAIN_TAGS, "--withhold=privileged=true", f"--snapshot={coded.describe()['snapshot']}"]
    coded.write([{"id": "d", "text": "corrected"}])
    assert "d" in exported(cluster, coded, *flags)
    coded.write(patch=[{"id": "c", "set": {"privileged": True}}])
    coded.write([{"id": "c", "text": "redacted", "privileged": False}])
    assert "c has come under" in cluster.refuse("export", coded.name, *flags, "-o", "late.jsonl")


def test_an_export_stops_at_a_marked_document_that_is_deleted_during_its_check(cluster, coded):
    flags = [PLAIN_TAGS, "--no-text", "--withhold=family=a", f"--snapshot={coded.describe()['snapshot']}"]
    coded.write(patch=[{"id": "c", "set": {"privileged": True}}])

    def delete(_, request, answer):
        if '"include"' in json.dumps(request) and '"attributes"' in json.dumps(request):
            coded.write(delete=["c"])
        return answer

    with Proxy(cluster, delete) as proxy:
        refusal = cluster.refuse("export", coded.name, *flags, "--url", proxy.url, "-o", "late.jsonl")
    assert "c has come under" in refusal and not coded.search(filter={"eq": {"_id": "c"}}).hits


def test_a_purge_hides_no_mark_of_a_document_that_was_deleted_before_it(cluster, coded):
    flags = [PLAIN_TAGS, "--withhold=privileged=true", f"--snapshot={coded.describe()['snapshot']}"]
    coded.write([{"id": "stray"}], patch=[{"id": "d", "set": {"privileged": True}}])
    coded.write(delete=["d"])
    cluster.run("purge", coded.name, "stray", "--yes")
    assert "d has come under" in cluster.refuse("export", coded.name, *flags, "-o", "late.jsonl")
    assert exported(cluster, coded, *flags, "--ignore-later-marks") == "acde"


def test_an_export_of_a_scope_stops_at_a_document_that_was_marked_and_moved_out_of_it(cluster):
    kinds = {"matter": "keyword", "privileged": "boolean"}
    cases = cluster.client().create_collection(uuid.uuid4().hex, attributes=kinds, cluster_by="matter")
    cases.write([{"id": id, "matter": "acme"} for id in "abc"])
    flags = ["--scope=acme", f"--snapshot={cases.describe()['snapshot']}"]
    cases.write(delete=["c"])
    assert exported(cluster, cases, *flags, new_key(cluster, scopes=["acme"])) == "abc"
    cases.write([{"id": "b", "matter": "vault"}])
    assert exported(cluster, cases, *flags) == "abc"
    cases.write([{"id": "a", "matter": "vault", "privileged": True}])
    for key in [[], [new_key(cluster, scopes=["acme", "vault"])]]:
        assert "a has come under" in cluster.refuse("export", cases.name, *flags, *key, "-o", "late.jsonl")


def test_a_relative_that_is_excluded_by_its_id_stops_the_export(cluster, coded):
    flags = [PLAIN_TAGS, "--match=bid", "--families=family", "--withhold=privileged=true", "--where=_id!=d"]
    assert "with _id=d" in cluster.refuse("export", coded.name, *flags, "-o", "out.csv")
    assert exported(cluster, coded, *flags, "--withhold=_id=d") == "ac"


def test_only_their_owner_can_read_the_texts_of_a_load_file(cluster, coded):
    assert cluster.spawn("export", coded.name, "--include-privileged", "-o", "out.dat", umask=0).wait() == 0
    paths = [Path("out_TEXT"), *Path("out_TEXT").rglob("*")]
    assert len(paths) > 2 and not any(path.stat().st_mode & 0o077 for path in paths)


def test_a_patch_whose_answer_was_lost_is_not_reported_as_refused(cluster, coded):
    answers = [None, "forbidden"]
    with Proxy(
        cluster, lambda path, _, answer: answers.pop(0) if path.endswith("/write") else answer
    ) as proxy:
        child = subprocess.run(
            [PROGRAM, "patch", coded.name, "a", "--add=tags=hot", "--url", proxy.url],
            capture_output=True,
            text=True,
        )
    assert child.returncode == 1 and "it may have taken effect" in child.stderr
