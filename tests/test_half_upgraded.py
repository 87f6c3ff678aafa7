"""What a node does in place of the newest version, while another still runs the previous release."""

import pytest

import test_import_keeps_tags as loads
from support import PROGRAM, Cluster
from test_archives import Case
from test_upgrade import OLD_VERSION, install, status


@pytest.fixture(scope="module")
def cluster(previous, tmp_path_factory):
    """Its `urls` are those of the two upgraded nodes."""
    with Cluster(tmp_path_factory.mktemp("mixed"), program=previous) as cluster:
        cluster.client().create_collection("first").write([{"id": "a"}])
        for index in range(2):
            install(cluster, index, PROGRAM)
        cluster.urls.pop()
        cluster.env["TIDELINE_URL"] = ",".join(cluster.urls)
        assert status(cluster)["version"] == OLD_VERSION
        yield cluster


@pytest.mark.parametrize("seed", range(2))
def test_a_load_knows_the_earlier_versions_of_its_documents(empty, seed):
    loads.test_no_mix_of_loads_and_deletes_lets_a_record_that_was_loaded_before_undo_a_patch(
        empty, seed, ["text"]
    )


def test_a_load_tells_nothing_of_a_hidden_version(cluster, empty):
    loads.test_a_load_does_not_show_which_attributes_were_patched_in_a_hidden_version(cluster, empty)


def test_the_old_node_follows_purges_drops_and_restores(cluster):
    case = Case(cluster)
    case.write("b", if_unchanged_since=case.write("a"))
    cluster.run("purge", case.name, "a", "--yes")
    case.backup()
    case.drop_and_restore()
    case.write("c")
    hits = cluster.client(cluster.nodes[2]["url"]).collection(case.name).search(text="price").hits
    assert [hit.id for hit in hits] == ["b", "c"]
