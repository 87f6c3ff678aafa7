"""Where a run's time went: when machines finished each step, what they did meanwhile, and what searches waited for."""

import csv
import lzma
from collections.abc import Iterable
from pathlib import Path
from statistics import fmean

#: Columns of usage.csv, by what the machine was doing. The kernel's time is mostly for sending and for files.
ACTIVITIES = {
    "computing": ["user", "nice"],
    "kernel": ["system", "irq", "softirq"],
    "disk": ["iowait"],
    "stolen": ["steal"],
    "idle": ["idle"],
}
PHASES = ["ms", "admission", "snapshot", "statistics", "scan", "network", "catch_up", "queue", "work", "cpu"]
Row = dict[str, str]


def print_row(*cells: object) -> None:
    print("|", " | ".join(map(str, cells)), "|")


def print_head(*cells: str) -> None:
    print()
    print_row(*cells)
    print("|---" * len(cells) + "|")


def first_events(hosts: list[Path], name: str) -> dict[Path, float]:
    files = (file for host in hosts for file in host.glob("events.txt"))
    lines = [(file.parent, line.partition(" ")) for file in files for line in file.read_text().splitlines()]
    return {host: float(unix) for host, (unix, _, event) in reversed(lines) if event == name}


def usage(host: Path, begins: float, ends: float) -> list[Row]:
    rows = csv.DictReader((host / "usage.csv").read_text().splitlines())
    return [row for row in rows if begins - 1 <= float(row["unix"]) <= ends + 1]


def last_busy(host: Path, begins: float, ends: float) -> float:
    """When its nodes last used over half a core for five seconds."""
    rows = usage(host, begins, ends)
    spans = zip(rows, rows[5:], strict=False)
    busy = (float(now["unix"]) for then, now in spans if int(now["node_ticks"]) - int(then["node_ticks"]) > 250)
    return max(busy, default=begins)


def shares(host: Path, begins: float, ends: float) -> dict[str, float]:
    rows = usage(host, begins, ends)
    ticks = {name: sum(int(rows[-1][it]) - int(rows[0][it]) for it in parts) for name, parts in ACTIVITIES.items()}
    return {name: spent / max(1, sum(ticks.values())) for name, spent in ticks.items()}


def mean_shares(hosts: Iterable[Path], begins: float, ends: float) -> list[str]:
    each = [shares(host, begins, ends) for host in hosts]
    return [f"{fmean(it[name] for it in each):.0%}" for name in ACTIVITIES]


def print_step(name: str, begins: float, ended: dict[Path, float]) -> None:
    """Activities count until nine machines in ten had finished."""
    ends = sorted((unix, host) for host, unix in ended.items())
    most = (len(ends) - 1) * 9 // 10
    seconds = [f"{ends[place][0] - begins:.0f} s" for place in (len(ends) // 2, most, -1)]
    print_row(name, *seconds, *mean_shares(ended, begins, ends[most][0]))
    print_row("the last tenth", "", "", "", *mean_shares([host for _, host in ends[most:]], begins, ends[most][0]))


def print_searches(name: str, searches: list[Row]) -> None:
    """The typical search is the mean of the middle tenth."""
    answered = sorted((it for it in searches if not it["failure"]), key=lambda it: float(it["ms"]))
    count = len(answered)
    groups = {"typical": answered[count * 45 // 100 : count * 55 // 100], "slowest 1%": answered[count * 99 // 100 :]}
    for group, rows in groups.items():
        if rows:
            print_row(f"{name}, {group}", *(round(fmean(float(row[it]) for row in rows)) for it in PHASES))


def print_phase(path: Path, machines: list[Path], voters: list[Path]) -> None:
    with lzma.open(path, "rt") as file:
        searches = list(csv.DictReader(file))
    dues = [int(search["due_unix_ms"]) / 1000 for search in searches]
    begins, ends = min(dues), max(dues)
    print_head(f"{path.parent.name}, {len(dues) / (ends - begins):,.0f} a second", *PHASES)
    print_searches("all", searches)
    for kind in sorted({search["kind"] for search in searches}):
        print_searches(kind, [search for search in searches if search["kind"] == kind])
    by_idleness = sorted(machines, key=lambda host: shares(host, begins, ends)["idle"])
    busiest = by_idleness[: len(machines) // 10 + 1]
    print_head("", *ACTIVITIES)
    for name, hosts in {"machines": machines, "their busiest tenth": busiest, "voters": voters}.items():
        print_row(name, *mean_shares(hosts, begins, ends))


def print_tables(fetched: Path, name: str, voter_count: int, traffic_begins: float, phases: list[str]) -> None:
    numbers = {log.parent: int(log.name[1:].partition(".")[0]) for log in fetched.glob(f"*/{name}/n*.log.xz")}
    voters = [host for host, number in numbers.items() if number <= voter_count]
    machines = [host for host in numbers if host not in voters]
    if loaded := first_events(machines, "loaded"):
        started, ready = first_events(machines, "started"), first_events(machines, "ready")
        begins = min(ready.values())
        print_head("step", "half", "90%", "last", *ACTIVITIES)
        print_step("ready", min(started.values()), ready)
        print_step("loaded", begins, loaded)
        print_step("merged", begins, {host: last_busy(host, begins, traffic_begins - 1) for host in machines})
    for phase in phases:
        for path in fetched.glob(f"*/{name}/{phase}/searches.csv.xz"):
            print_phase(path, machines, voters)
