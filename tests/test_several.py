"""One search of several collections is that of one which holds all their documents."""

import json
import uuid
from pathlib import Path

import pytest
from playwright.sync_api import expect

import tideline
from browsing import downloaded
from support import SCHEMA, corpus
from test_console import visit  # noqa: F401
from test_sign_on import cluster_with_stand_in

SIZES = {"a": 300, "a1": 40, "b": 3, "empty": 0}
VISIBLE = {"not": {"eq": {"secret": True}}}
MEMO = {"secret": "boolean", "thread": "keyword"}


def new_beginning():
    return uuid.uuid4().hex[:8] + "-"


def keys(hits):
    return [(hit.collection, hit.id, hit.score_bits) for hit in hits]


def memos(client, *names):
    """The same four documents in each, of which the last is secret."""
    made = [client.create_collection(name, attributes=MEMO) for name in names]
    for collection in made:
        collection.write(
            {"id": f"d{n}", "text": "memo " * (n + 1), "thread": f"t{n // 2}", "secret": n == 3}
            for n in range(4)
        )
    return made


def test_scores_ties_and_pages_are_those_of_one_collection(cluster):
    client, start = cluster.client(), new_beginning()
    whole = client.create_collection(new_beginning(), **SCHEMA)
    records, vectors = corpus(max(SIZES.values()))
    for name, size in SIZES.items():
        matter = client.create_collection(start + name, **SCHEMA)
        if size:
            matter.upload(records[:size], vectors[:size])
            whole.upload([it | {"id": f"{start}{name}\0{it['id']}"} for it in records[:size]], vectors[:size])
    text = records[0]["text"]
    for query in ({}, {"text": text}, {"vector": vectors[1]}, {"text": text, "vector": vectors[1]}):
        expected = [(*hit.id.split("\0"), hit.score_bits) for hit in whole.ranking(**query)]
        assert keys(client.several([start + "*"]).ranking(page_size=70, **query)) == expected
    answer = client.several([start + "b", start + "a*", start + "a"]).search(text=text, include=["text"])
    assert answer.collections == [start + name for name in ("a", "a1", "b")]
    assert list(answer.to_pandas()["collection"]) == [hit.collection for hit in answer]


def test_families_and_threads_stay_within_their_collections(cluster):
    client, start = cluster.client(), new_beginning()
    first, _ = memos(client, start + "a", start + "b")
    first.write([{"id": "d0", "text": "needle", "thread": "t0"}])
    both = client.several([start + "*"])
    family = both.search(filter={"related": {"by": "thread", "to": {"match": "needle"}}})
    assert [(hit.collection, hit.id) for hit in family] == [(start + "a", "d0"), (start + "a", "d1")]
    threads = [(hit.collection[-1], hit.id) for hit in both.ranking(collapse="thread", page_size=1)]
    assert threads == [("a", "d0"), ("a", "d2"), ("b", "d0"), ("b", "d2")]


def test_they_must_agree_only_in_what_the_search_uses(cluster):
    client, start = cluster.client(), new_beginning()
    client.create_collection(start + "a", dimensions=2, attributes={"x": "keyword"}).write([{"id": "1"}])
    other = client.create_collection(start + "b", dimensions=3, attributes={"x": "integer", "y": "integer"})
    other.write([{"id": "1", "y": 5}])
    both = client.several([start + "*"])
    assert [hit.sort for hit in both.search(sort={"by": "y"})] == [5, None]
    assert both.search(filter={"not": {"exists": "y"}}).hits[0].collection == start + "a"
    for query, reason in (
        ({"vector": [1, 2]}, f"{start}a and {start}b differ in their dimensions"),
        ({"facets": {"x": {"top": 1}}}, 'type of "x"'),
        ({"filter": {"exists": "z"}}, "unknown attribute"),
        ({"scope": "m"}, "scope"),
    ):
        with pytest.raises(tideline.InvalidRequest, match=reason):
            both.search(**query)
    for names in ([start + "a", start + "absent"], [start + "absent*"]):
        with pytest.raises(tideline.NotFound, match="absent"):
            client.several(names).search()
    with pytest.raises(tideline.TooLarge):
        client.several([f"n{n}" for n in range(10_001)]).search()
    alone = cluster.http.post(
        f"{cluster.urls[0]}/v1/collections/{start}a/search", json={"collections": ["*"]}
    )
    assert alone.status_code == 400


def test_a_key_gets_only_its_collections_and_its_filter_holds_in_each(cluster):
    client, start = cluster.client(), new_beginning()
    a, b, c, bare = (start + name for name in ("a", "b", "c", "bare"))
    _, second, _ = memos(client, a, b, c)
    client.create_collection(bare)

    def with_key(**grant):
        return cluster.client(key=cluster.new_key(uuid.uuid4().hex, role="read", **grant))

    reviewer = with_key(collections=[a, b], filter=VISIBLE)
    answer = reviewer.several([start + "*"]).search(text="memo", count=True)
    assert (answer.collections, answer.count) == ([a, b], 6)
    assert reviewer.rerun(answer.receipt).hits == client.rerun(answer.receipt).hits == answer.hits
    assert answer.receipt["statistics"] == {"documents": 6, "tokens": 12, "holding": [6]}
    unconfined = client.several([a, b]).search(text="memo")
    assert not set(answer.receipt["chains"]) & set(unconfined.receipt["chains"])
    for refused, reason in (
        (reviewer.several([a, c]).search, c),
        (reviewer.several([a, start + "absent"]).search, "absent"),
        (with_key(filter=VISIBLE).several([start + "*"]).search, bare),
        (with_key(scopes=["m1"]).several([a, b]).search, a),
        (lambda: reviewer.rerun(unconfined.receipt), "filter"),
        (lambda: with_key(collections=[a]).rerun(unconfined.receipt), b),
    ):
        with pytest.raises(tideline.Forbidden, match=reason):
            refused()
    second.write(patch=[{"id": "d0", "set": {"secret": True}}])
    with pytest.raises(tideline.Forbidden, match=f"{b}: .* hidden"):
        reviewer.several([a, b]).search(snapshot=answer.snapshot)
    lines = [
        line for file in Path(cluster.folder).glob("*/audit/*") for line in file.read_text().splitlines()
    ]
    assert any(f'"collection":"{a},{b}"' in line for line in lines)


@pytest.fixture
def firm(tmp_path):
    yield from cluster_with_stand_in(tmp_path / "firm", 1)


def test_a_person_may_have_a_group_for_each_matter_if_their_filters_agree(firm):
    cluster, provider = firm
    client = cluster.client()
    memos(client, "a", "b", "c", "d")
    for name, grant in (("a", {"filter": VISIBLE}), ("b", {"filter": VISIBLE}), ("c", {})):
        client.set_grant(name, role="read", collections=[name], **grant)
    answer = cluster.client(key=provider.token("a", "b")).several(["*"]).search(count=True)
    assert (answer.collections, answer.count) == (["a", "b"], 6)
    with pytest.raises(tideline.InvalidRequest, match="different filters for a and c"):
        cluster.client(key=provider.token("a", "c")).several(["*"]).search()


def test_one_receipt_is_rerun_and_verified_also_after_a_purge(cluster):
    client, start = cluster.client(), new_beginning()
    a, b = start + "a", start + "b"
    _, second = memos(client, a, b)
    reviewer = cluster.client(key=cluster.new_key(uuid.uuid4().hex, role="read", filter=VISIBLE))
    related = {"related": {"by": "thread", "to": {"eq": {"_id": "d2"}}}}
    answers = [
        client.several([a, b]).search(text="memo", k=3),
        client.several([a, b]).search(collapse="thread", sort={"by": "thread", "descending": True}, k=2),
        client.several([a, b]).search(filter=related, facets={"thread": {"top": 1}}, count=True),
        reviewer.several([a, b]).search(text="memo unseen", k=2),
    ]
    Path("receipts").write_text("\n".join(json.dumps(it.receipt) for it in answers))
    Path("keys").write_text(cluster.run("signers"))
    memos(client, start + "later")
    verify = ["--archive", "archive", "--signers", "keys"]
    for purges in (False, True):
        if purges:
            second.purge(["d0"])
        cluster.run("backup", a, b, "--archive", "archive")
        assert [client.rerun(it.receipt).hits for it in answers] == [it.hits for it in answers]
        assert f"{a}/d3" in cluster.run("verify", "receipts", *verify)

    saved = json.loads(cluster.run("search", f"{a},{b}", "memo", "-k", 2, "--json"))

    def with_hit(**change):
        return saved | {"hits": [saved["hits"][0] | change, saved["hits"][1]]}

    Path("saved").write_text(json.dumps(saved))
    cluster.run("verify", "saved", *verify)
    receipt = saved["receipt"]
    for forged, reason in (
        (with_hit(text="forged"), "is not the archive's"),
        (with_hit(collection=b), "not those of their receipt"),
        (with_hit(collection=None, id=f"{a}\0d3", text="forged"), "collections are not those"),
        (saved | {"collections": [a]}, "collections are not those"),
        (receipt | {"chains": receipt["chains"][::-1]}, "signature|altered"),
        (receipt | {"left_out": ["c"]}, "signature|altered"),
    ):
        Path("forged").write_text(json.dumps(forged))
        assert any(it in cluster.refuse("verify", "forged", *verify) for it in reason.split("|"))
    second.purge(["d3"])
    with pytest.raises(tideline.SnapshotPurged, match=b):
        client.rerun(answers[0].receipt)


def test_closed_and_dropped_collections_are_never_missed_in_silence(cluster):
    client, start = cluster.client(), new_beginning()
    a, b, c = (start + name for name in "abc")
    memos(client, a, b, c)
    before = client.several([start + "*"]).search()
    cluster.run("collection", "close", b, "--archive", "cold")
    for refused in (client.several([start + "*"]).search, lambda: client.rerun(before.receipt)):
        with pytest.raises(tideline.Closed, match=b):
            refused()
    answer = client.several([start + "*"], open_only=True).search(after=before.hits[5])
    assert (answer.left_out, answer.hits) == ([b], client.several([c]).search().hits)
    assert client.rerun(answer.receipt).left_out == [b]
    assert f"{c}/d0" in cluster.run("search", start + "*", "--open-only", "--where", "thread=t0")
    client.drop_collection(c)
    with pytest.raises(tideline.SnapshotPurged, match=c):
        client.several([start + "*"], open_only=True).search(snapshot=before.snapshot)


def test_the_console_searches_all_matters_and_reruns_their_receipts(visit, cluster):  # noqa: F811
    client, start = cluster.client(), new_beginning()
    for matter in memos(client, start + "a", start + "b"):
        matter.write({"id": f"<b>{n}", "text": "memo"} for n in range(26))
    page = visit(cluster)
    page.get_by_role("link", name="All matters").click()
    page.fill("#several-names", start + "*")
    page.fill("#several-words", "memo")
    page.click("#several-query .primary")
    expect(page.locator("#found-count")).to_have_text("60 documents found")
    page.click("#found-more")
    hits = client.several([start + "*"]).search(text="memo", k=60).hits
    expect(page.locator("#found td:nth-child(1)")).to_have_text([hit.collection for hit in hits])
    expect(page.locator("#found td:nth-child(2)")).to_have_text([hit.id for hit in hits])
    receipts = downloaded(page, "#found-receipts", ".jsonl")
    page.locator("#found a").last.click()
    expect(page.locator("#count")).to_have_text("1 document matches")
    page.set_input_files("#rerun", receipts)
    expect(page.locator("#found-basis")).to_contain_text("All 2 receipts hold")
