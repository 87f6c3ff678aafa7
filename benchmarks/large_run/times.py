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


def first_event(host: Path, name: str) -> float | None:
    lines = (line.partition(" ") for line in (host / "events.txt").read_text().splitlines())
    return next((float(unix) for unix, _, event in lines if event == name), None)


def shares(host: Path, begins: float, ends: float) -> dict[str, float]:
    usage = csv.DictReader((host / "usage.csv").read_text().splitlines())
    rows = [row for row in usage if begins - 1 <= float(row["unix"]) <= ends + 1]
    ticks = {name: sum(int(rows[-1][it]) - int(rows[0][it]) for it in parts) for name, parts in ACTIVITIES.items()}
    return {name: spent / max(1, sum(ticks.values())) for name, spent in ticks.items()}


def mean_shares(hosts: Iterable[Path], begins: float, ends: float) -> list[str]:
    each = [shares(host, begins, ends) for host in hosts]
    return [f"{fmean(it[name] for it in each):.0%}" for name in ACTIVITIES]


def print_step(machines: list[Path], begun: str, ended: str) -> None:
    """Activities count until nine machines in ten had finished."""
    ends = sorted((unix, host) for host in machines if (unix := first_event(host, ended)))
    if not ends:
        return
    begins = min(filter(None, (first_event(host, begun) for host in machines)))
    most = (len(ends) - 1) * 9 // 10
    seconds = [f"{ends[place][0] - begins:.0f} s" for place in (len(ends) // 2, most, -1)]
    print_row(ended, *seconds, *mean_shares(machines, begins, ends[most][0]))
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


def print_tables(fetched: Path, name: str, voter_count: int) -> None:
    numbers = {log.parent: int(log.name[1:].partition(".")[0]) for log in fetched.glob(f"*/{name}/n*.log.xz")}
    voters = [host for host, number in numbers.items() if number <= voter_count]
    machines = [host for host in numbers if host not in voters]
    print_head("step", "half", "90%", "last", *ACTIVITIES)
    print_step(machines, "started", "ready")
    print_step(machines, "ready", "loaded")
    for path in sorted(fetched.glob(f"*/{name}/*/searches.csv.xz")):
        print_phase(path, machines, voters)
