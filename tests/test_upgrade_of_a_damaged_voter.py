"""A voter whose `identity` and log are both damaged, in a cluster whose log doesn't begin with its id."""

from pathlib import Path

import pytest

from support import PROGRAM, SCHEMA, Cluster, eventually
from test_upgrade import fill, previous, status  # noqa: F401


@pytest.mark.parametrize("starts_before_the_upgrade", [True, False])
def test_a_voter_whose_log_is_cut_off_before_its_id_rejoins(tmp_path, previous, starts_before_the_upgrade):  # noqa: F811
    def damage(name, word):
        file = Path(cluster.nodes[0]["data"], name)
        assert word in file.read_bytes()
        file.write_bytes(file.read_bytes().replace(word, word.upper(), 1))

    with Cluster(tmp_path / "cluster", program=previous) as cluster:
        fill(cluster.client().create_collection("cases", **SCHEMA), 10)
        assert cluster.client(cluster.urls[0]).collection("cases").search(count=True).count == 10
        seen = cluster.folder / "n1/marks/seen"
        eventually("a mark with the id", lambda: b"cluster\xcf" in seen.read_bytes())
        for index in 0, 1:
            cluster.stop(index)
        damage("identity", b"cluster")
        damage("log/journal", b"BeginReign")
        if starts_before_the_upgrade:
            cluster.start(0)
            eventually("the recovery", lambda: "more voters" in str(status(cluster)))
            cluster.stop(0)
        cluster.start(1)
        cluster.nodes[0]["command"][0] = PROGRAM
        cluster.start(0)
        cluster.wait_until_ready()
        assert cluster.client(cluster.urls[0]).collection("cases").search(count=True).count == 10
