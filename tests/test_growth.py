"""A collection that is given no number of shards starts small, and splits by itself as it grows."""

import re

from support import Cluster, eventually


def test_a_matter_starts_with_one_shard_and_splits_by_itself_until_it_is_given_a_number(
    tmp_path, monkeypatch
):
    # Shards then split at 48 MiB.
    monkeypatch.setenv("TIDELINE_MEMORY_LIMIT", "96MiB")
    with Cluster(tmp_path) as cluster:
        url = f"{cluster.urls[0]}/v1/collections"
        assert not cluster.http.put(f"{url}/given", json={"shards": 16}).json()["automatic"]
        created = cluster.http.put(f"{url}/acme", json={"dimensions": 4096}).json()
        assert (created["shards"], created["automatic"]) == (1, True)

        def write(first):
            vector = [(first + it) % 7 for it in range(4096)]
            documents = [{"id": str(first + it), "text": "price", "vector": vector} for it in range(50)]
            return cluster.http.post(f"{url}/acme/write", json={"upsert": documents}).is_success

        for first in range(0, 3500, 50):
            eventually("room for a write", lambda first=first: write(first))
        eventually("the split", lambda: cluster.http.get(f"{url}/acme").json()["shards"] == 4)
        assert (
            cluster.http.post(f"{url}/acme/search", json={"text": "price", "count": True}).json()["count"]
            == 3500
        )

        assert cluster.run("collection", "split", "acme", 4) == "acme has 4 shards\n"
        assert "splits by itself" in cluster.run("collection", "split", "acme", 4, "--automatic", "--scatter")


def test_the_metrics_name_the_ten_busiest_collections_and_keys(cluster):
    url, secret = cluster.urls[0], cluster.new_key("greedy", role="admin")
    headers = {"Authorization": f"Bearer {secret}"}
    for number in range(12):
        cluster.http.put(f"{url}/v1/collections/busy-{number}", json={"shards": 1})
        documents = [{"id": str(it), "text": f"price {it}"} for it in range(2000 if number == 7 else 1)]
        cluster.http.post(f"{url}/v1/collections/busy-{number}/write", json={"upsert": documents})
    for name in ["busy-7"] * 30 + ["absent"]:
        cluster.http.post(
            f"{url}/v1/collections/{name}/search", json={"text": "price", "k": 1000}, headers=headers
        )
    page = cluster.http.get(f"{url}/metrics").text
    collections = re.findall(r'^tideline_busiest_collection_cores\{collection="(.*)"', page, re.M)
    assert len(collections) == 10 and "busy-7" in collections and "absent" not in collections
    assert 'tideline_busiest_key_cores{key="greedy"}' in page
