"""Many small changes at once."""

import time
from contextlib import ExitStack
from http.client import HTTPResponse

from support import Cluster
from test_late_requests import connect, deliver, head_and_body, put_a_follower_first, stall


def test_small_patches_by_filter_do_not_take_the_room_for_large_answers(own_cluster):
    put_a_follower_first(own_cluster)
    cases = own_cluster.client().create_collection("cases", replicas=1, attributes={"hot": "boolean"})
    cases.write({"id": str(number)} for number in range(100))
    own_cluster.urls.reverse()
    patch = {"filter": {"and": []}, "set": {"hot": True}}
    head, body = head_and_body(own_cluster, "cases/patch", patch)
    with ExitStack() as stack:
        # With a full page of hits each, these would fill that room on any node.
        connections = [deliver(stack.enter_context(connect(own_cluster)), head) for _ in range(420)]
        # A write whose body is slow gives up its place, so that all of them are admitted.
        time.sleep(1.1)
        with stall(own_cluster):
            replies = [HTTPResponse(deliver(connection, body)) for connection in connections]
            time.sleep(1)
        for reply in replies:
            reply.begin()
            assert b"large answers" not in reply.read()


def test_simultaneous_purges_of_one_id_all_succeed(cluster, empty):
    empty.write([{"id": "shared"}])
    words = "purge", empty.name, "shared", "--yes", "--no-wait", "--url", cluster.urls[0]
    with ExitStack() as stack:
        children = [stack.enter_context(cluster.spawn(*words)) for _ in range(16)]
        assert [child.wait() for child in children] == [0] * 16


def test_one_keys_waiting_patches_leave_a_place_for_anothers(tmp_path, monkeypatch):
    monkeypatch.setenv("TIDELINE_MEMORY_LIMIT", "256MiB")
    with Cluster(tmp_path / "cluster") as cluster, ExitStack() as stack:
        put_a_follower_first(cluster)
        for name, replicas in ("cases", 1), ("healthy", 3):
            made = cluster.client().create_collection(name, replicas=replicas, attributes={"hot": "boolean"})
            made.write({"id": str(number)} for number in range(100))
        headers = {"Authorization": f"Bearer {cluster.new_key('other', role='write')}"}
        patch = {"filter": {"and": []}, "set": {"hot": True}}
        cluster.urls.reverse()
        head, body = head_and_body(cluster, "cases/patch", patch)
        connections = [deliver(stack.enter_context(connect(cluster)), head) for _ in range(80)]
        time.sleep(1.1)
        with stall(cluster):
            for connection in connections:
                deliver(connection, body)
            time.sleep(0.3)
            reply = cluster.http.post(
                f"{cluster.urls[0]}/v1/collections/healthy/patch", json=patch, headers=headers
            )
        assert "large answers" not in reply.text
