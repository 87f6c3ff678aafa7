"""What a node that still runs can do after its removal."""

import os
import signal
import subprocess

import pytest

from support import Cluster, eventually
from test_archives import Case
from test_sign_on import send


@pytest.mark.parametrize("removed", [0, 3])
def test_a_removed_node_can_read_no_later_write(tmp_path, removed):
    with Cluster(tmp_path / "cluster", 4) as cluster:
        url, name = cluster.urls[removed], cluster.nodes[removed]["name"]
        cluster.run("cluster", "remove", name, "--url", url)
        eventually("its removal", lambda: "a removed node" in cluster.http.get(f"{url}/readyz").text)
        others = cluster.client([it for it in cluster.urls if it != url])
        others.create_collection("mail").write([{"id": "a", "text": "advice"}])

        def check():
            eventually("its removal", lambda: "a removed node" in cluster.http.get(f"{url}/readyz").text)
            assert "mail" not in cluster.http.get(f"{url}/v1/cluster").text
            for request in "GET /v1/collections/mail/documents/a", "DELETE /v1/collections/mail":
                refusal = send(cluster, cluster.key, request, node=removed)
                assert refusal.status_code == 503 and "has been removed" in refusal.text
            client = cluster.client()
            client._inner._transport._nodes.current = removed
            assert client.collection("mail").document("a").text == "advice"
            for route in "replicas", "usage":
                assert cluster.http.get(f"{url}/v1/cluster/{route}").status_code == 503
            assert "mail" in cluster.run("status", "--url", ",".join([url, *cluster.urls]))
            (refusal,) = cluster.refuse("status", "--url", url).splitlines()
            assert "has been removed" in refusal

        check()
        assert "no node named" in cluster.refuse("cluster", "remove", name, "--url", url)
        cluster.stop(removed)
        cluster.start(removed)
        check()


@pytest.mark.parametrize("is_only_paused", [False, True])
def test_a_node_that_was_away_at_its_removal_deletes_its_documents(tmp_path, monkeypatch, is_only_paused):
    def has_the_text():
        return subprocess.run(["grep", "-rqs", "zzsecret", cluster.nodes[3]["data"]]).returncode == 0

    monkeypatch.setenv("TIDELINE_SMALL_THRESHOLDS", "true")
    with Cluster(tmp_path / "cluster", 4) as cluster:
        case = Case(cluster, shards=4)
        for id in "abcdefghijklmnop":
            case.write(id, "zzsecret")
        eventually("its copy", has_the_text)
        os.kill(cluster.nodes[3]["pid"], signal.SIGSTOP) if is_only_paused else cluster.stop(3)
        for step in "drain", "remove":
            cluster.run("cluster", step, "n4", "--url", cluster.urls[0])
        assert has_the_text()
        os.kill(cluster.nodes[3]["pid"], signal.SIGCONT) if is_only_paused else cluster.start(3)
        eventually("the deletion", lambda: not has_the_text())
        assert cluster.client(cluster.urls[:3]).collection(case.name).ranking().count == 16
