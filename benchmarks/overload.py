#!/usr/bin/env python3
"""Offers more than the highest rate, all of a sudden. It needs root; docs/explanation/scale.md explains the table.

sudo benchmarks/overload.py --nodes 9 --documents 30000
sudo benchmarks/overload.py --nodes 36 --voters-apart --times 1.2 2 4
"""

import contextlib
import subprocess
import tempfile
import time
from pathlib import Path

from harness.cluster import LOAD_SHARE, Cluster, cluster_options
from harness.machines import isolate
from harness.records import OUTCOMES, outcome, read_rows
from harness.rig import output

LEAD_IN_SECONDS = 5
SECONDS = 15
REST_SECONDS = 3
HEADING = (
    "times  served % of highest   % of all: in time   late  refused  failed   p99 ms   ms to 429: p50    p90    p99"
)


def offer(cluster, highest, times):
    """A second load joins the usual one. Returns the folders of their records."""
    usual, extra = (cluster.folder / f"{name}-{times}" for name in ("usual", "extra"))

    def load(record, share, seconds, has_writes):
        options = ["--rate", share * highest, "--seconds", seconds, "--record", record, "--cores", 1]
        command = cluster.traffic(*options, has_writes=has_writes)
        return subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    with load(usual, LOAD_SHARE, LEAD_IN_SECONDS + SECONDS, True):
        time.sleep(LEAD_IN_SECONDS)
        load(extra, times - LOAD_SHARE, SECONDS, False).wait()
    time.sleep(REST_SECONDS)
    return usual, extra


def row(highest, times, usual, extra):
    began = min(int(search["due_unix_ms"]) for search in extra)
    searches = [search for search in usual + extra if 0 <= int(search["due_unix_ms"]) - began < SECONDS * 1000]
    outcomes = [outcome(search) for search in searches]
    in_time, late, refused, failed = (100 * outcomes.count(name) / len(searches) for name in OUTCOMES)

    def percentiles(names, *percents):
        took = sorted(float(search["ms"]) for search in searches if outcome(search) in names) or [0]
        return "".join(f"{took[len(took) * percent // 100]:>7.0f}" for percent in percents)

    served = 100 * outcomes.count("in_time") / SECONDS / highest
    shares = f"{times:>5}{served:>22.0f}{in_time:>19.1f}{late:>7.1f}{refused:>9.1f}{failed:>8.1f}"
    return f"{shares}  {percentiles(['in_time', 'late'], 99)}{'':>10}{percentiles(['refused'], 50, 90, 99)}"


def main():
    parser = cluster_options(__doc__)
    parser.add_argument("--times", type=float, nargs="+", default=[1.2, 2], help="what to offer, over the highest rate")
    options = parser.parse_args()
    isolate()
    with tempfile.TemporaryDirectory() as scratch:
        with contextlib.ExitStack() as stack:
            cluster = Cluster(options, options.data or Path(scratch), stack)
            cluster.start()
            highest = options.highest or cluster.highest_rate()
            records = {times: offer(cluster, highest, times) for times in options.times}
        print(f"the highest rate is {highest:.0f}", HEADING, sep="\n")
        for times, both in records.items():
            print(row(highest, times, *(read_rows(record / "searches.csv") for record in both)))
        print(output([*cluster.corpus(), "--check", *(extra for _, extra in records.values())]), end="")


if __name__ == "__main__":
    main()
