"""Many small changes at once."""

import time
from contextlib import ExitStack
from http.client import HTTPResponse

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
