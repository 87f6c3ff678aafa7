"""Many large writes at once, to a collection whose scopes have hash chains."""

from concurrent.futures import ThreadPoolExecutor

from test_disclose import Firm, assert_verdict

WRITES, IDS = 48, 1000


def test_loads_of_different_ids_are_not_sent_back_by_the_log(own_cluster):
    firm = Firm(own_cluster).fill()

    def load(number):
        fields = {"text": "price " * 50, "attributes": {"matter": "acme"}}
        upserts = [{"id": f"{number}-{n}"} | fields for n in range(IDS)]
        return firm.call("POST", "/write", {"upsert": upserts}, node=number % 3)["snapshot"]

    with ThreadPoolExecutor(24) as pool:
        numbers = list(pool.map(load, range(WRITES)))
    # A commit that is refused takes a position of the log too, and so does a replica's report.
    assert max(numbers) - min(numbers) < 2 * WRITES
    assert_verdict(firm.disclose(firm.receipts([("search", {"text": "price", "count": True})])), 0)
