"""A write that an operator's command overtakes gets the answer that it would have got afterwards."""

import time
from concurrent.futures import ThreadPoolExecutor

from test_archives import Case

SETTINGS = {"shards": 1, "attributes": {"matter": "keyword"}, "cluster_by": "matter"}
LONG_TEXT = " ".join(f"w{number}" for number in range(200_000))


def upsert(case, name, matter, text=""):
    case.ok("POST", "/write", {"upsert": [{"id": name, "text": text, "attributes": {"matter": matter}}]})


def test_a_cancelled_split_makes_no_write_fail(cluster):
    """Each write takes a while, and must end before the next split brings the same children back."""
    case, names = Case(cluster, **SETTINGS), [f"d{number}" for number in range(6)]
    with ThreadPoolExecutor(1) as pool:
        for number, name in enumerate(names):
            case.ok("PUT", "/shards", {"shards": 2 * case.ok("GET", "")["shards"]})
            write = pool.submit(upsert, case, name, "m1", LONG_TEXT)
            time.sleep(0.005 * 2**number)
            case.ok("DELETE", "/split")
            write.result()
    assert case.found() == names


def test_a_purge_that_races_with_a_hold_on_another_matter_succeeds(cluster):
    case = Case(cluster, **SETTINGS)
    with ThreadPoolExecutor(1) as pool:
        for delay_ms in range(20):
            upsert(case, "a", "m1")
            purge = pool.submit(case.purge, "a")
            time.sleep(delay_ms / 1000)
            case.ok("PUT", "/holds/other", {"scope": "m2"})
            purge.result()
            case.ok("DELETE", "/holds/other")
            assert case.found() == []


def test_cancelling_a_split_that_ends_meanwhile_succeeds(cluster):
    case = Case(cluster, **SETTINGS)
    with ThreadPoolExecutor(6) as pool:
        for _ in range(4):
            case.ok("PUT", "/shards", {"shards": 2 * case.ok("GET", "")["shards"]})
            answers = pool.map(lambda _: case.ok("DELETE", "/split"), range(6))
            assert not any(answer["splitting"] for answer in answers)
