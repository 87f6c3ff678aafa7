"""A voter whose `identity` and log are both damaged, in a cluster whose log doesn't begin with its id."""

import pytest

from old_clusters import upgraded


@pytest.mark.parametrize("staging", ["log_cut_off_before_its_id", "log_cut_off_and_started"])
def test_a_voter_whose_log_is_cut_off_before_its_id_rejoins(staging):
    with upgraded(staging) as (cluster, _):
        cluster.wait_until_ready()
        assert cluster.client(cluster.urls[0]).collection("cases").search(count=True).count == 10
