"""A search of several collections has one answer at each snapshot, whatever becomes of its collections."""

import json
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import tideline
from known_issues import KNOWN_ISSUE, promise
from support import PROGRAM, Cluster, eventually
from test_pairs_of_changes import Gateway
from test_second_site import sites  # noqa: F401

VALUES = {"keyword": "7", "keywords": ["7"], "integer": 7}
ALL = {"collections": ["m-*"], "text": "bid", "k": 100, "count": True}
REQUESTS = [ALL, ALL | {"open_only": True}, ALL | {"filter": {"not": {"exists": "issue"}}}]


def search(cluster, request, route="search"):
    return cluster.http.post(f"{cluster.urls[0]}/v1/{route}", json=request).json()


def bits(answer):
    return answer["count"], [(it["collection"], it["id"], it["score_bits"]) for it in answer["hits"]]


def follow(sites):  # noqa: F811
    position = sites.first.http.get(f"{sites.first.urls[0]}/v1/collections").headers["Tideline-Position"]
    position = int(position.partition(".")[0])
    sites.first.run("backup", "--archive", "archive")

    def shown(site):
        listed = [
            (it["name"], it["state"].replace("following", "open")) for it in site.client().collections()
        ]
        fresh = search(site, ALL | {"open_only": True})
        return listed, fresh.get("error", {}).get("code") or bits(fresh)

    def has_all():
        """It then knows of the first site's last change."""
        followers = [it["name"] for it in sites.second.client().collections() if it["state"] == "following"]
        asked = (search(sites.second, {"collections": [it], "snapshot": position}) for it in followers)
        return all("hits" in it for it in asked) and shown(sites.second) == shown(sites.first)

    with sites.following():
        eventually("the second site", has_all)


class Firm:
    """Takes random steps at a first site. One that doesn't apply does nothing."""

    def __init__(self, sites, seed):  # noqa: F811
        self.sites, self.client, self.dice = sites, sites.first.client(), random.Random(seed)
        self.foreign = ["m-x", "m-y"]
        with Cluster(Path("third").absolute(), nodes=1) as third:
            for name in self.foreign:
                self.write(third.client().create_collection(name))
            third.run("backup", "--archive", "foreign")
            Path("foreign.json").write_text(third.run("signers"))
        self.names = []
        for _ in range(3):
            self.create()

    def write(self, cases):
        text, kind = "bid" + " word" * self.dice.randrange(9), cases.describe()["attributes"].get("issue")
        cases.write(
            [{"id": str(self.dice.randrange(9)), "text": text} | ({"issue": VALUES[kind]} if kind else {})]
        )

    def create(self):
        self.names.append(f"m-{len(self.names)}")
        self.write(self.client.create_collection(self.names[-1], shards=1))

    def step(self):
        name, run = self.dice.choice(self.names), self.sites.first.run
        cases, states = (
            self.client.collection(name),
            {it["name"]: it["state"] for it in self.client.collections()},
        )
        kind = self.dice.choice(
            ["write", "attribute", "create", "drop", "close", "restore", "follow", "follow"]
        )
        match kind, states.get(name):
            case "follow", _:
                follow(self.sites)
            case "restore", _ if self.foreign:
                run("restore", self.foreign.pop(), "--archive", "foreign", "--signers", "foreign.json")
            case ("create", _) | (_, None):
                self.create()
            case _, "closed":
                run("collection", "open", name)
            case "drop", _:
                self.client.drop_collection(name)
            case "close", _:
                run("collection", "close", name, "--archive", Path("archive").absolute())
            case "attribute", _ if "issue" not in cases.describe()["attributes"]:
                cases.add_attributes({"issue": self.dice.choice(list(VALUES))})
            case _:
                self.write(cases)
        return kind, name


@pytest.mark.parametrize("seed", range(3))
def test_every_earlier_request_gets_the_same_bits_or_a_refusal(sites, seed):  # noqa: F811
    firm, answers, steps, served = Firm(sites, seed), {}, [], set()
    for _ in range(25):
        steps.append(firm.step())
        for site in sites.first, sites.second:
            for request in REQUESTS:
                if "error" in (fresh := search(site, request)):
                    is_due = (
                        fresh["error"]["code"] in ("closed", "not_found")
                        or "issue" in fresh["error"]["message"]
                    )
                    assert is_due, (steps, fresh)
                    continue
                again = request | {"snapshot": fresh["snapshot"]}
                assert bits(answers.setdefault(json.dumps(again), fresh | {"site": site})) == bits(fresh), (
                    steps
                )
                assert "error" not in search(site, again), steps
            for request, first in answers.items():
                if "error" not in (answer := search(site, json.loads(request))):
                    assert bits(answer) == bits(first), (steps, request)
                    served.add(site)
        for first in answers.values():
            rerun = search(first["site"], {"receipt": first["receipt"]}, "rerun")
            assert rerun.get("error", {"code": "closed"})["code"] in ("closed", "not_found"), (steps, rerun)
    assert len(served) == 2


@pytest.mark.parametrize(
    "story",
    [
        "close open write backup drop restore",
        "close drop restore",
        "backup close open drop restore close open",
        "close open backup drop create",
    ],
)
def test_a_matter_that_was_left_out_stays_out_of_that_snapshot_after_its_drop(sites, story):  # noqa: F811
    cluster, archive = sites.first, ("--archive", Path("archive").absolute())
    client, answers = cluster.client(), {}
    for name in "m-acme", "m-x":
        client.create_collection(name, shards=1).write([{"id": "a", "text": "bid"}])
    steps = {
        "close": lambda: cluster.run("collection", "close", "m-x", *archive),
        "open": lambda: cluster.run("collection", "open", "m-x"),
        "write": lambda: client.collection("m-x").write([{"id": "b", "text": "bid"}]),
        "backup": lambda: cluster.run("backup", "m-x", *archive),
        "drop": lambda: client.drop_collection("m-x"),
        "restore": lambda: cluster.run("restore", "m-x", *archive),
        "create": lambda: client.create_collection("m-x").write([{"id": "c", "text": "bid"}]),
    }
    for step in story.split():
        steps[step]()
        for collections in ["m-*"], ["m-acme", "m-x"][: 1 if step == "drop" else 2]:
            request = ALL | {"collections": collections, "open_only": True}
            fresh = search(cluster, request)
            again = request | {"snapshot": fresh["snapshot"]}
            assert bits(answers.setdefault(json.dumps(again), fresh)) == bits(search(cluster, again)), step
        for request, first in answers.items():
            answer = search(cluster, json.loads(request))
            assert "error" in answer or bits(answer) == bits(first), (step, request)


def test_a_second_site_refuses_a_pattern_that_had_a_matter_which_no_backup_has(sites):  # noqa: F811
    client = sites.first.client()
    for name in "m-acme", "m-brief":
        client.create_collection(name).write([{"id": "a", "text": "bid"}])
        if name == "m-acme":
            follow(sites)
    old = ALL | {"snapshot": search(sites.first, ALL)["snapshot"]}
    client.drop_collection("m-brief")
    follow(sites)
    assert search(sites.second, old)["error"]["code"] == "snapshot_purged"
    assert bits(search(sites.second, ALL)) == bits(search(sites.first, ALL))


def test_a_restored_cluster_reruns_what_it_may_not_answer_by_a_pattern(sites):  # noqa: F811
    client, first = sites.first.client(), sites.first
    for name in "m-acme", "m-bolt", "m-gone":
        snapshot = client.create_collection(name).write([{"id": "a", "text": "bid"}])
    client.drop_collection("m-gone")
    client.collection("m-acme").add_attributes({"issue": "keyword"})
    filtered = search(first, ALL | {"filter": {"not": {"eq": {"issue": "7"}}}})
    client.create_collection("m-new")
    with_later = search(first, ALL | {"snapshot": filtered["snapshot"]})
    client.collection("m-bolt").add_attributes({"issue": "integer"})
    client.collection("m-bolt").write([{"id": "b", "text": "bid", "issue": 7}])
    first.run("backup", "--archive", "archive")
    sites.second.run("restore", "--archive", "archive", "--signers", "signers.json")

    assert search(sites.second, ALL | {"snapshot": snapshot})["error"]["code"] == "snapshot_purged"
    for answer in filtered, with_later:
        for site in first, sites.second:
            assert bits(search(site, {"receipt": answer["receipt"]}, "rerun")) == bits(answer)
        Path("receipt.json").write_text(json.dumps(answer["receipt"]))
        first.run("verify", "receipt.json", "--archive", "archive", "--signers", "signers.json")


@pytest.mark.parametrize("kinds", [(a, b) for a in VALUES for b in VALUES if a != b], ids="-".join)
def test_values_of_an_attribute_that_came_later_change_no_rerun(cluster, kinds):
    client, names = cluster.client(), [f"{it}-{'-'.join(kinds)}" for it in ("early", "later")]
    early, later = (client.create_collection(name) for name in names)
    early.add_attributes({"issue": kinds[0]})
    early.write([{"id": "a", "issue": VALUES[kinds[0]]}])
    later.write([{"id": "a"}, {"id": "b"}])
    value = 7 if kinds[0] == "integer" else "7"
    uses = [
        {"filter": {"not": {"eq": {"issue": value}}}},
        {"facets": {"issue": {}}},
        {"sort": {"by": "issue"}},
    ]
    answers = [search(cluster, {"collections": names} | it) for it in uses + [{"collapse": {"by": "issue"}}]]
    later.add_attributes({"issue": kinds[1]})
    later.write(
        [{"id": "c", "issue": VALUES[kinds[1]]}], patch=[{"id": "a", "set": {"issue": VALUES[kinds[1]]}}]
    )
    assert (
        "hits" in answers[0]
        and "differ" in search(cluster, {"collections": names} | uses[0])["error"]["message"]
    )
    for answer in (it for it in answers if "hits" in it):
        assert search(cluster, {"receipt": answer["receipt"]}, "rerun").get("hits") == answer["hits"]


@KNOWN_ISSUE
def test_a_receipt_that_an_attribute_spoiled_under_0_9_reruns(previous, tmp_path):
    with Cluster(tmp_path / "cluster", 1, previous) as cluster:
        early, later = (cluster.client().create_collection(name) for name in ("m-early", "m-later"))
        early.add_attributes({"issue": "keyword"})
        early.write([{"id": "a", "issue": "7"}])
        answer = search(cluster, {"collections": ["m-*"], "filter": {"eq": {"issue": "7"}}})
        later.add_attributes({"issue": "integer"})
        cluster.install(0, PROGRAM)
        cluster.wait_until_ready()
        again = search(cluster, {"receipt": answer["receipt"]}, "rerun")
        assert "hits" in again or "differ in their type" in again["error"]["message"]
        promise(again.get("hits") == answer["hits"], again)


def test_a_ranking_keeps_to_the_collections_of_its_first_page(cluster):
    client = cluster.client()
    for name in "paged-acme", "paged-idle":
        client.create_collection(name).write([{"id": str(it), "text": "bid" + " x" * it} for it in range(6)])
    client.create_collection("paged-gone")
    client.drop_collection("paged-gone")
    whole = list(client.several(["paged-*"]).ranking(text="bid", page_size=5))
    pages = client.several(["paged-*"]).ranking(text="bid", page_size=5).pages()
    first = next(pages).hits
    client.create_collection("paged-new", token_rule=1, dimensions=2)
    client.drop_collection("paged-new")
    assert len(whole) == 12 and first + next(pages).hits == whole[:10]
    client.drop_collection("paged-idle")
    with pytest.raises(tideline.NotFound):
        next(pages)


def test_old_and_new_token_rules_are_searched_together_if_they_read_the_search_alike(own_cluster):
    client, text = own_cluster.client(), "price fixing at the Café, not the cafe"
    for rule in 1, 2, 3:
        client.create_collection(f"m-{rule}", token_rule=rule).write([{"id": "a", "text": text}])
    request = ALL | {"text": "cafe", "filter": {"match": "price W/2 fix*"}}
    answer = search(own_cluster, request | {"include": ["highlights", "excerpt"]})
    for hit in answer["hits"]:
        alone = {"collections": [hit["collection"]], "include": ["highlights", "excerpt"]}
        assert search(own_cluster, request | alone)["hits"][0]["highlights"] == hit["highlights"]
    assert [len(it["highlights"]) for it in answer["hits"]] == [4, 4, 3]
    excerpts = search(own_cluster, request | {"include": ["excerpt"]})
    assert [it["excerpt"] for it in excerpts["hits"]] == [it["excerpt"] for it in answer["hits"]]

    assert bits(search(own_cluster, {"receipt": answer["receipt"]}, "rerun")) == bits(answer)
    Path("answer.json").write_text(json.dumps(answer))
    Path("signers.json").write_text(own_cluster.run("signers"))
    own_cluster.run("backup", "--archive", "archive")
    own_cluster.run("verify", "answer.json", "--archive", "archive", "--signers", "signers.json")
    for words in {"text": "the café"}, {"filter": {"match": "price AND café"}}:
        assert '"café"' in search(own_cluster, request | words)["error"]["message"]


def test_one_backup_gives_a_second_site_one_snapshot_of_busy_matters(sites):  # noqa: F811
    matters = [sites.first.client().create_collection(f"m-{it}", shards=1) for it in range(3)]
    in_turn = threading.Lock()

    def write_after(send):
        answer = send()
        with in_turn:
            for cases in matters[1:]:
                cases.write([{"id": "a", "text": "bid"}])
        return answer

    with sites.following(), Gateway(sites.first, write_after) as gateway:
        for _ in range(2):
            sites.first.run("backup", "--archive", "archive", "--url", gateway.url)
            matters[1].write([{"id": "b", "text": "bid"}])

        def has_all():
            answer = search(sites.second, ALL)
            return len(answer.get("collections", ())) == 3 and answer["count"] == 3 and answer

        answer = eventually("one snapshot of all", has_all)
    assert bits(answer) == bits(search(sites.first, ALL | {"snapshot": answer["snapshot"]}))
    assert answer["snapshot"] >= max(it["snapshot"] for it in sites.second.client().collections())


def test_a_second_site_answers_no_pattern_without_a_matter_that_has_yet_to_arrive(sites):  # noqa: F811
    for name in "m-late", "m-early":
        sites.first.client().create_collection(name).write([{"id": "a", "text": "bid"}])
    sites.first.run("backup", "--archive", "archive")
    with sites.following("m-early"):
        eventually("the matter", lambda: "hits" in search(sites.second, ALL | {"collections": ["m-early"]}))
    answer = search(sites.second, ALL)
    promise("error" in answer or bits(answer) == bits(search(sites.first, ALL)))


@pytest.mark.parametrize("late", ["m-a", "m-c", "m-e"])
def test_a_matter_that_is_made_later_stops_only_its_own_patterns_until_it_arrives(sites, late):  # noqa: F811
    def make(*names):
        for name in names:
            sites.first.client().create_collection(name).write([{"id": "a", "text": "bid"}])
        sites.first.run("backup", "--archive", "archive")

    def is_alike(pattern):
        here, there = (search(it, ALL | {"collections": [pattern]}) for it in (sites.second, sites.first))
        return "hits" in here and bits(here) == bits(there)

    make("m-b", "m-d", "n-b")
    with sites.following("m-b", "m-d", "n-b"):
        eventually("the matters", lambda: is_alike("m-*") and is_alike("n-*"))
        make(late, "o")
        eventually("the renewals", lambda: "has not arrived" in str(search(sites.second, ALL)))
        eventually("the other pattern", lambda: is_alike("n-*"))
    with sites.following():
        eventually("the late matter", lambda: is_alike("m-*") and is_alike("*"))


@pytest.mark.parametrize("hidden", ["n-other", "m-acme-secret"])
def test_a_confined_keys_pattern_at_a_second_site_depends_only_on_its_own_matters(sites, hidden):  # noqa: F811
    def ask(*names):
        key = sites.second.new_key(names[-1], role="read", collections=names)
        url, headers = f"{sites.second.urls[0]}/v1/search", {"Authorization": f"Bearer {key}"}
        return sites.second.http.post(url, json=ALL, headers=headers).json()

    for name in "m-acme", hidden:
        sites.first.client().create_collection(name).write([{"id": "a", "text": "bid"}])
    sites.first.run("backup", "--archive", "archive")
    with sites.following("m-acme"):
        eventually("the follower", lambda: "hits" in search(sites.second, ALL | {"collections": ["m-acme"]}))
        assert ask("m-acme").get("count") == ask("m-acme", "n-other").get("count") == 1
        for absent in "m-acme-secret", "m-never":
            assert "has not arrived" in ask("m-acme", absent)["error"]["message"]


def test_a_search_that_a_drop_overtakes_names_it(own_cluster):
    client, is_over = own_cluster.client(), threading.Event()
    client.create_collection("m-acme").write([{"id": "a", "text": "bid"}])

    def errors(_):
        found = set()
        while not is_over.is_set():
            found.add(search(own_cluster, ALL).get("error", {}).get("message", ""))
        return found

    with ThreadPoolExecutor(6) as pool:
        searches = pool.map(errors, range(6))
        try:
            for _ in range(25):
                client.create_collection("m-old", shards=4).write(
                    [{"id": str(it), "text": "bid"} for it in range(50)]
                )
                client.drop_collection("m-old")
        finally:
            is_over.set()
    assert [it for it in set().union(*searches) if "no live replica" in it] == []
