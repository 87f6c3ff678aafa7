"""What a node that still runs can do after its removal."""

import pytest

from support import Cluster, eventually
from test_sign_on import send


@pytest.mark.parametrize("removed", [0, 3])
def test_a_removed_node_can_read_no_later_write(tmp_path, removed):
    with Cluster(tmp_path / "cluster", 4) as cluster:
        url = cluster.urls[removed]
        cluster.run("cluster", "remove", cluster.nodes[removed]["name"], "--url", url)
        others = cluster.client([it for it in cluster.urls if it != url])
        others.create_collection("mail").write([{"id": "a", "text": "advice"}])

        def check():
            eventually("it to follow the log", lambda: "mail" in cluster.http.get(f"{url}/v1/cluster").text)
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
        cluster.stop(removed)
        cluster.start(removed)
        eventually("its removal", lambda: "a removed node" in cluster.http.get(f"{url}/readyz").text)
        check()
