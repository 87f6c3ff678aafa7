"""A salvage gives a closed matter's quarantined writes only if its purges have reached them."""

from pathlib import Path

import pytest

from support import PROGRAM, Cluster, eventually
from test_archives import Case
from test_archives_after_changes import command, must
from test_only_copies import wait_for_last_node
from test_second_site import ALL


@pytest.mark.parametrize("story", ["0.9.0 closes it", "a disk returns late", "a disk returns in time"])
def test_a_salvage_gives_no_purged_text_from_a_closed_matters_quarantine(
    previous, tmp_path, monkeypatch, story
):
    monkeypatch.chdir(tmp_path)
    program = previous if story == "0.9.0 closes it" else PROGRAM
    with Cluster(tmp_path / "cluster", 3, program) as cluster:
        case, data = Case(cluster, shards=1), Path(cluster.nodes[0]["data"])
        case.write("secret", "clawback")
        wait_for_last_node(case, case.write("a"))
        cluster.stop(2)
        case.write("lost", "irreplaceable")
        cluster.stop(0)
        cluster.stop(1)
        data.rename("unplugged")
        cluster.wipe(1)
        for index in range(3):
            cluster.start(index)
        eventually("the wait", lambda: "2 of them with an empty" in command(cluster, program, "status")[1])
        for url in cluster.urls:
            command(cluster, program, "cluster", "force-recovery", "--accept-data-loss", "--url", url)
        cluster.wait_until_ready()
        must(cluster, program, "cluster", "confirm", "holds", "--folder", cluster.folder)

        def put_the_disk_back():
            cluster.stop(0)
            cluster.wipe(0)
            Path("unplugged").rename(data)
            cluster.start(0)
            cluster.wait_until_ready()
            eventually("the quarantine", lambda: list(data.glob("*/*.kept")))

        if story == "a disk returns in time":
            put_the_disk_back()
        case.purge("secret")
        eventually("the erasure", lambda: not case.ok("GET", "").get("erasing"))
        must(cluster, program, "collection", "close", case.name, *ALL)
        if story != "a disk returns in time":
            put_the_disk_back()
        for index in range(3 * (program == previous)):
            cluster.install(index, PROGRAM)
            cluster.wait_until_ready()
        eventually("the file `ended`", (data / "ended").exists)
        for index in range(3):
            cluster.stop(index)
        _, said = command(
            cluster, PROGRAM, "salvage", *[it["data"] for it in cluster.nodes], "-o", "salvaged"
        )
        salvaged = "".join(it.read_text() for it in Path("salvaged").iterdir())
        assert "clawback" not in salvaged, said
        assert ("irreplaceable" in salvaged) == (story == "a disk returns in time"), said
