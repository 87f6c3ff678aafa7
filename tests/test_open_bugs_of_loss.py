"""Ways to lose an acknowledged change, or to get a wrong answer, that are still open."""

from concurrent.futures import ThreadPoolExecutor

import pytest

import tideline
from known_issues import KNOWN_ISSUE, promise
from test_archive_ahead import put_back, restart
from test_archives import Case
from test_forced_recovery import force_without
from test_late_requests import REQUESTS, connect, deliver, given_up
from test_runbook import load
from test_second_site import sites  # noqa: F401
from test_third_token_rule import SPELLINGS, collection, ids
from test_witness import copied  # noqa: F401


@KNOWN_ISSUE
@pytest.mark.parametrize("kind", ["write", "drop", "split"])
def test_an_undated_request_that_comes_late_undoes_nothing_in_the_first_life_of_a_name(own_cluster, kind):
    [late] = given_up(own_cluster, [REQUESTS[kind]], is_dated=False)
    client = own_cluster.client()
    client.collection("split").cancel_split()
    for name in "written", "dropped":
        client.collection(name).write([{"id": "a", "text": "acknowledged"}])
    with deliver(connect(own_cluster), late) as connection:
        status = connection.recv(12)[-3:]
    promise(status != b"200")


FULL = [f"t{number}" for number in range(65_536)]


@pytest.mark.parametrize("past", ["upsert", "set", "add"])
def test_a_patch_that_adds_to_a_full_list_is_refused_or_takes_effect(cluster, past):
    case = Case(cluster, attributes={"tags": "keywords"})
    cases = cluster.client(retry_for_s=0).collection(case.name)
    cases.write([{"id": "a", "tags": FULL[: -1 if past == "upsert" else 9]}, {"id": "b"}])
    if past != "upsert":
        cases.write(patch=[{"id": "a", past: {"tags": FULL[:-1]}}])

    def add(*words, **more):
        return {"add": {"tags": words}, **more}

    def is_taken(route, body):
        answer = case.send("POST", route, body)
        assert answer.is_success or "over 65536 keywords" in answer.text, answer.text
        return answer.is_success

    assert not is_taken("/write", {"patch": [add("fits", "privileged", id="a")]})
    assert is_taken("/write", {"patch": [add("fits", id="a")]})
    assert not is_taken("/write", {"patch": [add("privileged", id=it) for it in "ba"]})
    assert not is_taken("/patch", add("privileged", filter={"in": {"_id": ["a", "b"]}}))
    assert not cases.search(filter={"eq": {"tags": "privileged"}}).hits
    assert is_taken("/write", {"patch": [add("fits", id="a")]})
    assert is_taken("/write", {"patch": [add("privileged", id="a", remove={"tags": ["t0"]})]})
    assert ids(cases.search(filter={"eq": {"tags": "privileged"}})) == ["a"]


@pytest.mark.parametrize("stored, each", [(65_533, 1), (0, 20_000)])
def test_patches_that_race_for_the_last_room_in_a_list_lose_no_keyword(cluster, stored, each):
    case = Case(cluster, attributes={"tags": "keywords"})
    cases = cluster.client().collection(case.name)
    cases.write([{"id": "a", "tags": FULL[:stored]}])

    def add(name):
        words = [f"{name}{number}" for number in range(each)]
        answer = case.send("POST", "/write", {"patch": [{"id": "a", "add": {"tags": words}}]})
        assert answer.status_code in [200, 400, 429], answer.text
        return words if answer.is_success else []

    with ThreadPoolExecutor(6) as pool:
        taken = [word for words in pool.map(add, "abcdef") for word in words]
    assert taken and set(cases.document("a").attributes["tags"]) == {*FULL[:stored], *taken}


@pytest.mark.parametrize(
    "fill",
    [
        lambda id: {"patch": [{"id": id, "set": {"tags": FULL}}]},
        lambda id: {"upsert": [{"id": id, "attributes": {"tags": FULL}}]},
    ],
    ids=["set", "upsert"],
)
def test_a_small_patch_loses_no_keyword_to_one_that_fills_its_list_meanwhile(cluster, fill):
    case = Case(cluster, attributes={"tags": "keywords"})
    cases = cluster.client().collection(case.name)

    def tag(id, filling):
        """The numbers of the acknowledged patches, none of which can have had room after the filling."""
        numbers = [0]
        while not filling.done():
            answer = case.send("POST", "/write", {"patch": [{"id": id, "add": {"tags": ["privileged"]}}]})
            numbers += [answer.json()["snapshot"]] if answer.is_success else []
        return numbers

    with ThreadPoolExecutor(17) as pool:
        for id in map(str, range(20)):
            cases.write([{"id": id}])
            filling = pool.submit(case.ok, "POST", "/write", fill(id))
            taggers = [pool.submit(tag, id, filling) for _ in range(16)]
            is_tagged_later = max(max(it.result()) for it in taggers) > filling.result()["snapshot"]
            assert not is_tagged_later or "privileged" in cases.document(id).attributes["tags"]


@KNOWN_ISSUE
@pytest.mark.parametrize("token_rule", [1, 2])
def test_a_collection_of_an_earlier_token_rule_finds_a_word_with_a_soft_hyphen(cluster, token_rule):
    stored, typed = SPELLINGS["soft hyphen"]
    promise(ids(collection(cluster, {"a": stored}, token_rule=token_rule).search(text=typed)) == ["a"])


@KNOWN_ISSUE
def test_a_new_client_is_not_served_by_a_cluster_that_has_gone_back_whole(copied):  # noqa: F811
    cluster, cases = copied
    written = cases.ranking().count
    restart(cluster, lambda: put_back(cluster))
    try:
        promise(cluster.client(retry_for_s=0).collection("cases").ranking().count == written)
    except tideline.Error:
        pass


@KNOWN_ISSUE
def test_a_write_outlasts_the_loss_of_both_disks_that_have_it(own_cluster):
    cases, _ = load(own_cluster)
    force_without(own_cluster, lambda: cases.write([{"id": "last"}]))
    promise(own_cluster.client().collection("cases").search(filter={"eq": {"_id": "last"}}).hits)


@KNOWN_ISSUE
def test_the_first_site_acknowledges_no_write_that_a_promotion_lacks(sites):  # noqa: F811
    case = Case(sites.first)
    case.write("a")
    with sites.following():
        sites.back_up(case)
    sites.second.run("collection", "promote", "--all")
    answer = case.send("POST", "/write", {"upsert": [{"id": "b"}]})
    promise(not answer.is_success or sites.copy(case).found() == ["a", "b"])


def test_an_excerpt_shows_no_occurrence_that_the_search_rules_out(cluster):
    text = f"Privileged and confidential. {'The agenda follows below. ' * 40}Keep this privileged advice."
    search = {"filter": {"match": "privileged NOT W/2 confidential"}, "include": ["excerpt"]}
    case = Case(cluster)
    case.write("a", text)
    [hit] = case.ok("POST", "/search", search)["hits"]
    promise("privileged advice" in "".join(hit["excerpt"]["parts"]))
