"""What 0.8.0 accepted keeps its meaning in receipts and keys, and token rule 3 waits for every node."""

import pytest

import tideline
from support import PROGRAM, Cluster, eventually


def test_the_third_rule_waits_for_every_node_and_receipts_keep_their_meaning(previous, tmp_path):
    with Cluster(tmp_path / "cluster", program=previous) as cluster:
        client = cluster.client()
        old = client.create_collection("old", attributes={"sent": "date"})
        old.write([{"id": "a", "text": "rebate wi 5 paid O\u02bcBrien", "sent": "2001-01-01"}, {"id": "b"}])
        unbounded = {"range": {"sent": {"lt": None}}}
        answers = [old.search(filter=unbounded), old.search(text="o\u02bcbrien ⾦")]
        answers.append(old.search(filter={"match": '"paid ⾦ o\u02bcbrien"'}))
        report = old.terms(["rebate wi/5 paid"], syntax="dtsearch", filter=unbounded)
        key = cluster.new_key("dated", role="read", filter=unbounded)

        cluster.install(0, PROGRAM)
        cluster.wait_until_ready()
        upgraded = cluster.client(cluster.urls[:1])
        with pytest.raises(tideline.Conflict, match="version 7"):
            upgraded.create_collection("early", token_rule=3)
        assert upgraded.create_collection("early").describe()["token_rule"] == 2

        for index in (1, 2):
            cluster.install(index, PROGRAM)
            cluster.wait_until_ready()
        names = (f"new-{number}" for number in range(10_000))
        eventually(
            "the third rule", lambda: client.create_collection(next(names)).describe()["token_rule"] == 3
        )
        assert client.create_collection("early").describe()["token_rule"] == 2
        for answer in answers:
            assert client.rerun(answer.receipt).hits == answer.hits != []
        assert client.rerun_report(report.receipt).terms == report.terms
        assert [hit.id for hit in cluster.client(key=key).collection("old").search()] == ["a"]
