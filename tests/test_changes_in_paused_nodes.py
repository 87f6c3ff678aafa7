"""A change that has passed its node's check of the key takes no effect once the key is revoked."""

import itertools
import os
import signal
from concurrent.futures import ThreadPoolExecutor

from support import Cluster, eventually

SENDERS = 24


def test_a_revoked_key_makes_no_key_through_a_node_that_was_paused(tmp_path):
    def make_keys(secret, sender):
        for number in itertools.count():
            url, headers = (
                f"{cluster.urls[paused]}/v1/keys/k{round}-{sender}-{number}",
                {"Authorization": f"Bearer {secret}"},
            )
            status = cluster.http.put(url, json={"role": "read"}, headers=headers).status_code
            if status == 401:
                return

    def names():
        return {it["name"] for it in cluster.http.get(f"{others[0]}/v1/keys").json()["keys"]}

    with Cluster(tmp_path / "cluster") as cluster, ThreadPoolExecutor(SENDERS) as pool:
        for round in range(3):
            leader = cluster.http.get(f"{cluster.urls[0]}/v1/cluster").json()["leader"]
            paused = next(at for at, node in enumerate(cluster.nodes) if node["name"] != leader)
            others = [url for at, url in enumerate(cluster.urls) if at != paused]
            secret, pid = cluster.new_key(f"admin{round}", role="admin"), cluster.nodes[paused]["pid"]
            count = len(names())
            senders = [pool.submit(make_keys, secret, it) for it in range(SENDERS)]
            eventually("some keys", lambda: len(names()) > count + 2 * SENDERS)  # noqa: B023
            os.kill(pid, signal.SIGSTOP)
            try:
                cluster.http.delete(f"{others[0]}/v1/keys/admin{round}").raise_for_status()
                then = names()
            finally:
                os.kill(pid, signal.SIGCONT)
            for sender in senders:
                sender.result()
            assert names() == then
