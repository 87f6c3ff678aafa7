"""No snapshot's number comes to mean other documents, whatever the clocks and the archive's age."""

import json
import subprocess
from pathlib import Path

from archive_reader import manifest_of
from support import ROOT, Cluster
from test_archives import Case

OLD = ROOT / "crates/bin/tideline/tests/fixtures/0.2"
STOPPED_CLOCK = """
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    if (clock != CLOCK_REALTIME) return syscall(SYS_clock_gettime, clock, now);
    *now = (struct timespec){NOW, 0};
    return 0;
}
"""


def restore(cluster, archive):
    seal = manifest_of(Path(archive, "cases"))["seal"]
    cluster.run("restore", "--archive", archive, "--signer", seal["signer"], "--replicas=1")
    return Case(cluster, "cases")


def test_two_restores_at_the_same_time_by_their_clocks_share_no_number(tmp_path, monkeypatch):
    now = subprocess.check_output(["date", "+%s"], text=True).strip()
    compile = ["cc", "-shared", "-fPIC", f"-DNOW={now}", "-xc", "-", "-o", "clock.so"]
    subprocess.run(compile, input=STOPPED_CLOCK, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(Path("clock.so").resolve()))
    with Cluster(tmp_path / "first", nodes=1) as first, Cluster(tmp_path / "second", nodes=1) as second:
        lost, copy = restore(first, OLD / "archive"), restore(second, OLD / "archive")
        number = lost.write("lost")
        for later in range(20):
            copy.write(f"later{later}")
        assert copy.found(number) == "snapshot_purged"


def test_a_filter_for_what_was_written_since_a_lost_number_misses_no_document(tmp_path):
    with Cluster(tmp_path / "first", nodes=1) as first, Cluster(tmp_path / "second", nodes=1) as second:
        cases = [restore(cluster, OLD / "archive") for cluster in (first, second)]
        # The draws have no order, so either cluster may be the one that was lost.
        by_number = {case.write("new"): case for case in cases}
        own, lost = sorted(by_number)
        case = by_number[own]
        for bounds in {"gt": lost}, {"gte": lost}, {"lte": lost}:
            filter = {"not": {"not": {"range": {"_written": bounds}}}}
            for route, body in [
                ("/search", {"filter": filter}),
                ("/searches", {"searches": [{"filter": filter}]}),
                ("/terms", {"terms": ["a"], "filter": filter}),
            ]:
                assert "is of another history" in case.send("POST", route, body).text
        # The writes that the archive lacks are below every draw, and the greatest number is above.
        for bounds in {"gte": own}, {"gt": own - 1, "lte": 2**53}, {"gt": 1000, "lt": own + 1000}:
            answer = case.send("POST", "/search", {"filter": {"range": {"_written": bounds}}})
            assert [hit["id"] for hit in answer.json()["hits"]] == ["new"]


def test_a_seal_from_before_version_4_answers_only_the_numbers_of_its_writes(tmp_path):
    """Any other may be that of a write which an earlier restore lost. The second archive has a new seal."""
    replies = [json.loads(line) for line in (OLD / "replies.jsonl").read_text().splitlines()]
    for name, archive in [("first", OLD / "archive"), ("second", "archive")]:
        with Cluster(tmp_path / name, nodes=1) as cluster:
            case = restore(cluster, archive)
            assert isinstance(case.found(75), list) and isinstance(case.found(79), list)
            refusals = [it for it in range(75, 81) if case.found(it) == "snapshot_purged"]
            assert refusals[-1] == 80 and len(refusals) > 1
            for route, body in [
                ("/search", {}),
                ("/searches", {"searches": [{}]}),
                ("/terms", {"terms": ["a"]}),
            ]:
                assert "the write before it is 79" in case.send("POST", route, body | {"snapshot": 80}).text
            assert "the write before it is 79" in case.send("GET", "/documents/a?snapshot=80").text
            rerun = cluster.http.post(f"{cluster.urls[0]}/v1/rerun", json={"receipt": replies[-1]["receipt"]})
            assert rerun.json()["hits"] == replies[-1]["hits"]
            new = case.write("new")
            case.write("newer")
            assert "new" in case.found(new)
            case.backup()
