"""A document's history, read while the document is being purged."""

from concurrent.futures import ThreadPoolExecutor

from test_archives import Case


def test_a_history_that_a_purge_overtakes_does_not_deny_the_document(cluster):
    case, ids = Case(cluster), [f"d{number}" for number in range(300)]
    case.ok("POST", "/write", {"upsert": [{"id": it, "text": "price"} for it in ids]})

    def read(reader):
        statuses = set()
        while last := ids[-1:]:
            statuses.add(case.send("GET", f"/documents/{last[0]}/history", node=reader % 3).status_code)
        return statuses

    with ThreadPoolExecutor(12) as pool:
        seen = pool.map(read, range(12))
        try:
            while ids:
                case.purge(ids[-1])
                ids.pop()
        finally:
            ids.clear()
    statuses = set().union(*seen)
    assert 200 in statuses and 404 not in statuses
