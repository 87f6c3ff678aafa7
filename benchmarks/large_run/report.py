"""Turns the records of a run into two tables, and checks its sampled answers.

windows.csv has a line for each phase and each fault, and seconds.csv a line for each second.
"""

import bisect
import csv
import json
import lzma
import os
import subprocess
import tempfile
from collections import defaultdict
from pathlib import Path
from statistics import fmean

from host import CPU_COLUMNS
from plan import FAULT_SLOT_SECONDS, LEAD_IN_SECONDS, QUIET_SECONDS, TRIALS

LATE_MS = 1000
ZONE_GRACE_SECONDS = 3
OUTCOMES = ["in_time", "late", "refused", "failed"]
PHASE_TIMINGS = ["admission", "snapshot", "statistics", "scan", "network", "catch_up", "queue", "work", "cpu"]
TICKS_A_SECOND = os.sysconf("SC_CLK_TCK")


class Search:
    __slots__ = ["due", "hits", "kind", "ms", "outcome", "timings"]

    def __init__(self, row):
        self.due = int(row["due_unix_ms"]) / 1000
        self.kind = row["kind"]
        self.ms = float(row["ms"])
        self.hits = int(row["hits"])
        self.timings = [int(row[name]) for name in PHASE_TIMINGS]
        if row["failure"]:
            self.outcome = "refused" if row["failure"] == "Overloaded" else "failed"
        else:
            self.outcome = "in_time" if self.ms < LATE_MS else "late"


class Records:
    """FETCHED/HOST/NAME holds what one host recorded of the run NAME."""

    def __init__(self, fetched, name):
        self.fetched = fetched
        self.name = name
        self.run = json.loads(self.files("run.json")[0].read_text())

    def files(self, pattern):
        return sorted(self.fetched.glob(f"*/{self.name}/{pattern}"))

    def searches(self, phase):
        searches = []
        for path in self.files(f"{phase}/searches.csv.xz") + self.files(f"{phase}-extra/searches.csv.xz"):
            with lzma.open(path, "rt") as file:
                searches += map(Search, csv.DictReader(file))
        return sorted(searches, key=lambda search: search.due)

    def faults(self):
        lines = [
            line.partition(" fault: ") for path in self.files("events.txt") for line in path.read_text().splitlines()
        ]
        return sorted((float(unix), fault) for unix, _, fault in lines if fault)

    def usage(self):
        """For each machine with replicas, its counters by the second."""
        machines = []
        voters = {f"n{number + 1}.log.xz" for number in range(len(self.run["plan"]["voters"]))}
        for path in self.files("usage.csv"):
            if {log.name for log in path.parent.glob("*.log.xz")} - voters:
                rows = csv.DictReader(path.read_text().splitlines())
                machines.append({int(float(row["unix"])): row for row in rows})
        return machines


def percentile(values, percent):
    values = sorted(values)
    return values[len(values) * percent // 100] if values else float("nan")


def between(searches, begins, ends):
    first, last = (bisect.bisect_left(searches, it, key=lambda search: search.due) for it in (begins, ends))
    return searches[first:last]


def p99_ms(searches):
    """A search without an answer counts as slower than any with one."""
    return percentile([it.ms if it.outcome in ("in_time", "late") else float("inf") for it in searches], 99)


def describe(searches):
    answered = [search for search in searches if search.outcome in ("in_time", "late")]
    outcomes = [search.outcome for search in searches]
    return {
        **{outcome: outcomes.count(outcome) for outcome in OUTCOMES},
        "p50_ms": percentile([search.ms for search in answered], 50),
        "p99_ms": percentile([search.ms for search in answered], 99),
        "text_p50_ms": percentile([search.ms for search in answered if search.kind == "text"], 50),
        "hits": round(fmean([search.hits for search in answered] or [0])),
        **{
            name: round(fmean([search.timings[place] for search in answered] or [0]), 1)
            for place, name in enumerate(PHASE_TIMINGS)
        },
    }


def describe_usage(machines, begins, ends):
    """Of the mean machine, and for each second. Machines whose nodes were restarted meanwhile are left out."""
    rates = defaultdict(list)
    for machine in machines:
        first, last = machine.get(round(begins)), machine.get(round(ends))
        if first and last and first is not last and 0 < int(first["node_ticks"]) <= int(last["node_ticks"]):
            for name in first:
                rates[name].append(
                    (float(last[name]) - float(first[name])) / (float(last["unix"]) - float(first["unix"]))
                )
    mean = defaultdict(float, {name: fmean(values) for name, values in rates.items()})
    busy = sum(mean[name] for name in CPU_COLUMNS if name not in ("idle", "iowait", "steal"))
    cores = {"node_cores": mean["node_ticks"], "busy_cores": busy, "stolen_cores": mean["steal"]}
    counts = {
        "segments": round(mean["segments_sent"]),
        "major_faults": round(mean["node_faults"]),
        "read_mb": round(mean["read_kb"] / 1024, 1),
    }
    return {name: round(ticks / TICKS_A_SECOND, 2) for name, ticks in cores.items()} | counts


def windows(records, phase, searches):
    """Names and times. The lead-in of a phase belongs to none, but for the steady one, which has none."""
    begins = searches[0].due
    ends = begins + phase["seconds"]
    if phase["name"] == "zone":
        cut, healed = phase["begins"] + LEAD_IN_SECONDS, phase["begins"] + phase["seconds"] - FAULT_SLOT_SECONDS
        yield "a zone is cut off", cut, cut + ZONE_GRACE_SECONDS
        yield "it stays away", cut + ZONE_GRACE_SECONDS, healed
        yield "it returns", healed, ends
        return
    if phase["name"] in TRIALS:
        trial_begins = phase["begins"] + QUIET_SECONDS
        yield f"before {phase['name']}", begins, trial_begins
        yield phase["name"], trial_begins, ends
        return
    skipped = {"flood": LEAD_IN_SECONDS, "twice": LEAD_IN_SECONDS, "no-cutoffs": 2 * LEAD_IN_SECONDS}
    skipped["restarts"] = LEAD_IN_SECONDS
    yield phase["name"], begins + skipped.get(phase["name"], 0), ends
    if phase["name"] == "faults":
        yield "before faults", begins, phase["begins"] + LEAD_IN_SECONDS
        for unix, fault in records.faults():
            yield fault, unix, ends if fault == "a machine emptied" else unix + FAULT_SLOT_SECONDS


def write(records):
    machines = records.usage()
    origin = int(records.run["phases"][0]["begins"])
    tables = {"windows": [], "seconds": []}
    for phase in records.run["phases"]:
        searches = records.searches(phase["name"])
        if not searches:
            print(f"{phase['name']} left no record")
            continue
        for name, begins, ends in windows(records, phase, searches):
            tens = range(int(begins), max(int(begins) + 1, int(ends) - 8))
            worst = max(p99_ms(between(searches, second, second + 10)) for second in tens)
            times = {"window": name, "second": round(begins - origin), "seconds": round(ends - begins)}
            figures = describe(between(searches, begins, ends)) | describe_usage(machines, begins, ends - 1)
            tables["windows"].append(times | {"worst_10_s_p99_ms": worst} | figures)
        for second in range(int(searches[0].due), int(searches[-1].due) + 1):
            figures = describe(between(searches, second, second + 1)) | describe_usage(machines, second, second + 1)
            tables["seconds"].append({"phase": phase["name"], "second": second - origin} | figures)
    for name, rows in tables.items():
        with open(records.fetched / f"{records.name}-{name}.csv", "w") as file:
            writer = csv.DictWriter(file, rows[0], lineterminator="\n")
            writer.writeheader()
            writer.writerows(rows)
    print((records.fetched / f"{records.name}-windows.csv").read_text())


def check(records, generator):
    with tempfile.TemporaryDirectory() as scratch:
        for path in records.files("*/samples.xz"):
            folder = Path(scratch, path.parent.name)
            folder.mkdir()
            (folder / "samples").write_bytes(lzma.decompress(path.read_bytes()))
        corpus = ["--documents", str(records.run["documents"]), "--shape", records.run["shape"]]
        subprocess.run([generator, "bench", *corpus, "--check", *Path(scratch).iterdir()], check=True)
