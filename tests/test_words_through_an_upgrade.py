"""What 0.8.0 accepted keeps its meaning in receipts and keys."""

from support import PROGRAM, Cluster


def test_receipts_and_keys_keep_their_meaning_beside_the_third_rule(release_0_8, tmp_path):
    with Cluster(tmp_path / "cluster", program=release_0_8) as cluster:
        client = cluster.client()
        old = client.create_collection("old", attributes={"sent": "date"})
        old.write([{"id": "a", "text": "rebate wi 5 paid O\u02bcBrien", "sent": "2001-01-01"}, {"id": "b"}])
        unbounded = {"range": {"sent": {"lt": None}}}
        answers = [old.search(filter=unbounded), old.search(text="o\u02bcbrien ⾦")]
        answers.append(old.search(filter={"match": '"paid ⾦ o\u02bcbrien"'}))
        report = old.terms(["rebate wi/5 paid"], syntax="dtsearch", filter=unbounded)
        key = cluster.new_key("dated", role="read", filter=unbounded)

        for index, node in enumerate(cluster.nodes):
            cluster.stop(index)
            node["command"][0] = PROGRAM
        for index in range(3):
            cluster.start(index)
        cluster.wait_until_ready()
        assert client.create_collection("new").describe()["token_rule"] == 3
        assert client.create_collection("old", attributes={"sent": "date"}).describe()["token_rule"] == 2
        for answer in answers:
            assert client.rerun(answer.receipt).hits == answer.hits != []
        assert client.rerun_report(report.receipt).terms == report.terms
        assert [hit.id for hit in cluster.client(key=key).collection("old").search()] == ["a"]
