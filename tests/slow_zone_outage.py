"""One of three zones is away until it has been replaced. It takes minutes, so CI leaves it out."""

import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from support import eventually
from test_archives import Case
from zones import ZonedCluster

ZONES = "abc" * 4


@pytest.fixture
def zoned(tmp_path):
    with ZonedCluster(tmp_path / "cluster", ZONES, "--zone-wait=30s") as cluster:
        cluster.start_zones(ZONES)
        yield cluster


def statuses(case, node):
    """How 40 searches and 40 writes end, if they are sent at once."""
    writes = [("/write", {"upsert": [{"id": uuid.uuid4().hex, "text": "probe"}]}) for _ in range(40)]
    requests = writes + [("/search", {"text": "probe"})] * 40
    with ThreadPoolExecutor(len(requests)) as pool:
        return Counter(pool.map(lambda it: case.send("POST", *it, node=node).status_code, requests))


def test_any_zone_can_be_lost_again_after_one_was_replaced_and_has_returned(zoned):
    def is_replaced():
        return not any(it["replicas"] or it["voter"] for it in zoned.state()["nodes"] if it["zone"] == "c")

    case = Case(zoned, shards=24)
    case.ok("POST", "/write", {"upsert": [{"id": str(number), "text": "probe"} for number in range(5000)]})
    zoned.stop_zone("c")
    time.sleep(20)
    eventually("the replacement of zone c", is_replaced)
    zoned.start_zones("c")
    zoned.settle(quiet_s=20)
    for zone, other in ["ca", "ba", "ab"]:
        zoned.stop_zone(zone)
        time.sleep(8)
        assert statuses(case, zoned.members(other)[0]) == {200: 80}, zone
        zoned.start_zones(zone)
        time.sleep(3)
