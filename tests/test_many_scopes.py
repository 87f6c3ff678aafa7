"""Packages of scopes whose hash chains have no room in the cluster state."""

from support import Cluster
from test_disclose import Firm, assert_verdict


def of(matter, id=None, **more):
    return {"id": id or matter, "attributes": {"matter": matter}, **more}


def test_a_scope_beyond_the_limit_on_chains_has_a_root_in_its_receipts(tmp_path):
    with Cluster(tmp_path / "lone", nodes=1) as cluster:
        firm, receipts = Firm(cluster), {"0": [], "139999": []}
        attributes = {"matter": "keyword", "custodian": "keyword"}
        firm.call("PUT", "", {"shards": 2, "attributes": attributes, "cluster_by": "matter"})

        def ask():
            for scope, own in receipts.items():
                own += firm.receipts([("search", {}), ("explain", {"match": "price"})], scope=scope)
                [answer] = firm.call("POST", "/searches", {"searches": [{"scope": scope}]})["answers"]
                own.append(answer["receipt"])

        for first in range(0, 140_000, 10_000):
            firm.write(upsert=[of(str(it)) for it in range(first, first + 10_000)])
        assert "scope_root" in firm.call("POST", "/search", {"scope": "139999"})["receipt"]
        for changes in [
            {"upsert": [of("139999", id, text="price") for id in "abc"]},
            # The first scope has no room for another chain, and loses the one that it has.
            {"patch": [{"id": id, "set": {"custodian": "lay"}} for id in "0a"]},
            {"upsert": [of("0", "b")], "delete": ["c"]},
            {"upsert": [of("elsewhere")]},
            # This commit has too many links to carry.
            {"upsert": [of(str(it), f"new{it}") for it in range(134_000, 140_000)]},
            {"upsert": [of("139999", f"more{it}") for it in range(5000)]},
        ]:
            firm.write(**changes)
            ask()
        firm.call("PATCH", "", {"attributes": {"subject": "keyword"}})
        ask()
        for own in receipts.values():
            assert_verdict(firm.disclose(own), 0)
        firm.call("POST", "/purge", {"ids": ["a"]})
        cluster.run("backup", "--archive=archive")
        firm.call("DELETE")
        cluster.run("restore", "--archive=archive")
        assert_verdict(firm.disclose(firm.receipts([("search", {})], scope="139999")), 0)
