"""The asynchronous Python client, and a user for each call."""

import asyncio
import inspect
import json
import signal

import numpy as np
import pytest

import tideline
from support import SCHEMA, Proxy, corpus, eventually


def run(cluster, work, urls=None, **options):
    client = tideline.AsyncClient(urls or cluster.urls, key=cluster.key, ca=cluster.ca, **options)

    async def main():
        async with client:
            return await work(client)

    return asyncio.run(main())


@pytest.mark.parametrize("name", ["Client", "Collection"])
def test_both_clients_have_the_same_calls(name):
    def calls(kind):
        methods = inspect.getmembers(kind, inspect.isfunction)
        return {name: list(inspect.signature(it).parameters) for name, it in methods if name[0] != "_"}

    assert calls(getattr(tideline, name)) == calls(getattr(tideline, "Async" + name))


@pytest.mark.filterwarnings("error:Sending a large body")
def test_it_uploads_searches_and_pages_as_the_blocking_client_does(cluster, empty):
    records, vectors = corpus(300)
    records[1] |= {"id": "..", "text": "long " * 300_000, "sent": "2001-12-07"}

    async def work(client):
        mail = client.collection(empty.name)
        await mail.add_attributes({"sent": "date"})
        assert (await mail.upload(records, vectors, batch_size=20)).inserted == 300
        assert await mail.document("..") == empty.document("..")
        answers = await asyncio.gather(*(mail.search(vector=it, k=1) for it in vectors))
        assert [answer.hits[0].id for answer in answers] == [record["id"] for record in records]
        assert (await client.rerun(answers[0].receipt)).hits == answers[0].hits
        ranking = await mail.ranking(text="price", page_size=7)
        assert [hit async for hit in ranking] == list(empty.ranking(text="price"))
        assert (await mail.search(include=["attributes"])).to_pandas()["sent"][0].year == 2001
        with pytest.raises(tideline.InvalidRequest, match="vector"):
            await mail.search(vector=np.ones(3))

    run(cluster, work)


def test_each_call_names_its_own_user_and_key(own_cluster):
    own_cluster.client().create_collection("cases", **SCHEMA)
    users = ["ann", "José"] * 10

    async def work(client):
        cases = client.collection("cases")
        await asyncio.gather(*(cases.as_user(user).search() for user in users))
        with pytest.raises(tideline.Unauthorized):
            await client.as_user(key="wrong").collections()
        await cases.search()

    run(own_cluster, work, user="portal")
    own_cluster.client().as_user("bob").collection("cases").search()

    def audited():
        files = own_cluster.folder.glob("*/audit/*.jsonl")
        entries = [json.loads(line) for file in files for line in file.read_text().split("\n")[:-1]]
        found = [it["user"] for it in entries if "/search" in json.dumps(it)]
        return len(found) >= 22 and sorted(found)

    assert eventually("the audit log", audited) == sorted([*users, "portal", "bob"])


def test_a_write_whose_answer_is_lost_takes_effect_once(cluster, empty):
    snapshots = []

    def lose_one(path, request, answer):
        snapshots.append(answer["snapshot"])
        return answer if len(snapshots) > 1 else None

    with Proxy(cluster, lose_one) as proxy:
        snapshot = run(cluster, lambda it: it.collection(empty.name).write([{"id": "a"}]), proxy.url)
    assert snapshots == [snapshot] * 2


def test_it_fails_over(own_cluster):
    async def work(client):
        cases = await client.create_collection("cases", **SCHEMA)
        names = [node["name"] for node in own_cluster.nodes]
        own_cluster.stop(names.index((await client.cluster())["node"]), signal.SIGKILL)
        await cases.upload(*corpus(30), batch_size=10)
        return (await cases.ranking()).count

    assert run(own_cluster, work) == 30
