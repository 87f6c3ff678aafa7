"""The Python client sends what its caller gave, once, or refuses it."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import httpx
import numpy as np
import pandas as pd
import pytest

import tideline
from support import Proxy
from test_python_async import run


@pytest.mark.parametrize(
    "change",
    [
        lambda client, name: client.drop_collection(name),
        lambda client, name: client.collection(name).release_hold("suit"),
        lambda client, name: client.set_grant(name, role="read"),
        lambda client, name: client.revoke_grant(name),
        lambda client, name: client.collection(name).place_hold("suit"),
        lambda client, name: client.collection(name).split(1),
        lambda client, name: client.collection(name).cancel_split(),
    ],
)
def test_the_asynchronous_client_sends_no_change_again_behind_its_back(cluster, empty, change):
    paths = []
    with Proxy(cluster, lambda path, *_: paths.append(path)) as proxy, pytest.raises(tideline.OutcomeUnknown):
        run(cluster, lambda client: change(client, empty.name), proxy.url)
    assert len(paths) == 1
    cluster.http.delete(f"{cluster.urls[0]}/v1/grants/{empty.name}")


@pytest.mark.parametrize("call", ["write", "upload", "patch"])
def test_a_generator_may_use_one_list_for_all_its_records(empty, call):
    def records(field):
        tags = []
        for id in "ab":
            tags[:] = [id]
            yield {"id": id, field: {"tags": tags}}

    empty.add_attributes({"tags": "keywords"})
    if call == "patch":
        empty.write([{"id": id} for id in "ab"])
        empty.write(patch=records("add"))
    else:
        getattr(empty, call)(records("attributes"))
    assert [empty.document(id).attributes["tags"] for id in "ab"] == [["a"], ["b"]]


def test_a_ranking_keeps_to_the_search_that_it_was_given(cases):
    filter, vector = {"eq": {"custodian": "c0"}}, np.ones(8)
    expected = list(cases.ranking(filter=filter, vector=vector))
    ranking = cases.ranking(filter=filter, vector=vector, page_size=300)
    filter["eq"]["custodian"], vector[0] = "c1", -1
    assert list(ranking) == expected


def test_a_batch_that_is_too_large_is_divided(cases):
    answers = cases.search_all({"k": 2000 + number} for number in range(600))
    assert [len(answer.hits) for answer in answers] == list(range(2000, 2600))
    assert len({answer.snapshot for answer in answers}) == 1


def test_a_table_is_no_list_of_ids(empty):
    with pytest.raises(TypeError, match="list of ids"):
        empty.write(delete=pd.DataFrame({"id": ["a"]}))


@pytest.mark.parametrize("value", [{"eq": {"id": "a"}}, {}, "a", b"a", bytearray(b"a")], ids=repr)
def test_a_mapping_or_a_string_is_no_list(empty, value):
    calls = [empty.write, empty.upload, empty.embed, empty.terms, empty.search_all]
    calls += [lambda it, name=name: empty.write(**{name: it}) for name in ("delete", "patch")]
    calls += [lambda it, name=name: empty.upload([], **{name: it}) for name in ("override", "bring_back")]
    for call in calls:
        with pytest.raises(TypeError, match="takes a"):
            call(value)


@pytest.mark.parametrize("parts", [{}, ""])
def test_a_ranking_makes_no_list_of_a_filters_parts(empty, parts):
    with pytest.raises(tideline.InvalidRequest, match="filter.and"):
        empty.ranking(filter={"and": parts})


@pytest.mark.parametrize("bound", [np.datetime64("2001-12"), np.datetime64("NaT", "D"), pd.NaT])
def test_a_bound_that_is_no_one_day_is_refused(empty, bound):
    empty.add_attributes({"sent": "date"})
    with pytest.raises(ValueError, match="NaT|several days"):
        empty.search(filter={"range": {"sent": {"lte": bound}}})


def test_a_view_for_a_user_keeps_its_group(cluster, monkeypatch):
    send, sent = httpx.HTTPTransport.handle_request, []
    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", lambda *it: sent.append(it[1]) or send(*it))
    cluster.client().as_group("reviewers").as_user("ann").whoami()
    assert [(it.headers["Tideline-Group"], it.headers["Tideline-User"]) for it in sent] == [
        ("reviewers", "ann")
    ]


def test_a_name_that_fits_no_header_is_refused_before_any_write(cluster):
    with pytest.raises(ValueError, match="control character"):
        cluster.client().as_user("ann\nbob")


def test_a_key_may_have_its_files_line_feed_and_a_bad_one_is_not_printed(cluster):
    assert cluster.client(key=cluster.key + "\n").whoami() == cluster.client().whoami()
    with pytest.raises(ValueError, match="^the key has a character that no key has$"):
        cluster.client(key=f"{cluster.key}\n{cluster.key}")


def test_a_gateways_error_is_no_refusal(cluster, empty, monkeypatch):
    page = {"error": {"code": "GatewayTimeout", "message": "the backend is slow"}}
    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", lambda *_: httpx.Response(504, json=page))
    with pytest.raises(tideline.OutcomeUnknown, match="not from a node"):
        cluster.client(retry_for_s=0).collection(empty.name).write([{"id": "a"}])


def test_large_bodies_share_no_connection_of_http2(cluster, empty, monkeypatch):
    send, in_use, all_are_sending = httpx.AsyncHTTPTransport.handle_async_request, [], asyncio.Event()

    async def watched(pool, request):
        in_use.append(pool)
        if len(in_use) == 4:
            all_are_sending.set()
        await all_are_sending.wait()
        return await send(pool, request)

    with cluster.client(http2=True) as client, ThreadPoolExecutor(4) as threads:
        client.collections()
        monkeypatch.setattr(httpx.AsyncHTTPTransport, "handle_async_request", watched)
        write = client.collection(empty.name).write
        list(threads.map(lambda id: write([{"id": id, "text": "long " * 100_000}]), "abcd"))
    assert len(set(in_use[:4])) == 4


def test_search_all_names_the_search_at_fault(empty):
    similar = [{"similar": {"vector": [1] * 7 + [number], "gte": 0.5}} for number in range(17)]
    with pytest.raises(tideline.TooLarge, match=r"searches\[5\]"):
        empty.search_all([{"text": "price"}] * 5 + [{"filter": {"or": similar}}])


def test_numpys_missing_values_are_left_out(empty):
    empty.upload([{"id": "a", "date": np.datetime64("NaT", "s"), "custodian": np.float32("nan")}])
    assert empty.document("a").attributes == {}


def test_a_column_of_a_frame_is_a_list(empty):
    frame = pd.DataFrame({"id": ["a", "b"], "text": ["price", "gas"]})
    empty.upload(frame)
    assert empty.terms(frame["text"]).terms == empty.terms(["price", "gas"]).terms
    empty.write(delete=frame["id"])
    assert empty.search().hits == []
