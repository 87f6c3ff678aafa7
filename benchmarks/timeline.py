#!/usr/bin/env python3
"""Boils runs of `tideline bench --record` down to a line a second, and plots such lines.

benchmarks/timeline.py reduce FOLDER/searches.csv > benchmarks/results/scale/NAME.csv
benchmarks/timeline.py plot docs/plots/NAME.png benchmarks/results/scale/NAME.csv...
benchmarks/timeline.py growth docs/plots/growth.png benchmarks/results/scale/highest-rates.csv
benchmarks/timeline.py predictions docs/plots/predictions.png benchmarks/results/capacity/predictions.csv
"""

import csv
import sys
from collections import defaultdict
from pathlib import Path

LATE_MS = 1000
OUTCOMES = {"in_time": "#2a7f62", "late": "#e0a030", "refused": "#aaaaaa", "failed": "#c0392b"}


def outcome(search):
    if search["failure"]:
        return "refused" if search["failure"] == "Overloaded" else "failed"
    return "in_time" if float(search["ms"]) < LATE_MS else "late"


def read_rows(path):
    with open(path) as file:
        return list(csv.DictReader(file))


def reduce(path):
    searches = read_rows(path)
    start, seconds = min(int(search["due_unix_ms"]) for search in searches), defaultdict(list)
    for search in searches:
        seconds[(int(search["due_unix_ms"]) - start) // 1000].append(search)
    print("second", *OUTCOMES, "p50_ms", "p99_ms", sep=",")
    for second, due in sorted(seconds.items()):
        outcomes = [outcome(search) for search in due]
        times = sorted(float(search["ms"]) for search in due if not search["failure"]) or [float("nan")]
        percentiles = (times[len(times) * percent // 100] for percent in (50, 99))
        print(second, *map(outcomes.count, OUTCOMES), *percentiles, sep=",")


def plot(target, *paths):
    import matplotlib.pyplot as plt

    figure, panels = plt.subplots(2, len(paths), figsize=(10, 4.5), sharex="col", squeeze=False)
    for path, counts, times in zip(paths, *panels, strict=True):
        lines = read_rows(path)
        column = {name: [float(line[name]) for line in lines] for name in lines[0]}
        stacked = [column[name] for name in OUTCOMES]
        counts.stackplot(column["second"], stacked, labels=OUTCOMES, colors=OUTCOMES.values())
        counts.set(title=Path(path).stem.replace("-", " "), ylabel="searches due")
        for name in ("p50_ms", "p99_ms"):
            times.plot(column["second"], column[name], label=name[:3])
        times.set(xlabel="second", ylabel="ms to an answer", ylim=0)
    for axes in panels[:, 0]:
        axes.legend(loc="upper left", ncols=2, fontsize=7)
    figure.tight_layout()
    figure.savefig(target, dpi=80)


def growth(target, path):
    import matplotlib.pyplot as plt

    sizes = defaultdict(lambda: defaultdict(list))
    with open(path) as file:
        for run in csv.DictReader(file):
            sizes[int(run["documents_each"])][run["series"]].append(run)
    figure, panels = plt.subplots(1, len(sizes), figsize=(10, 3.5))
    for axes, (size, series) in zip(panels, sizes.items(), strict=True):
        for name, runs in series.items():
            machines, passed = ([int(run[field]) for run in runs] for field in ("machines", "passed"))
            gaps = [int(run["failed"]) - int(run["passed"]) for run in runs]
            axes.errorbar(machines, passed, [[0] * len(gaps), gaps], fmt="o-", capsize=3, label=name)
        axes.set(title=f"{size:,} documents a machine", xlabel="machines", xscale="log", ylim=0)
        axes.set(ylabel="highest rate passed; the bar's end failed")
        axes.legend(loc="lower left", ncols=2, fontsize=7)
    figure.tight_layout()
    figure.savefig(target, dpi=80)


def predictions(target, path):
    import matplotlib.pyplot as plt

    with open(path) as file:
        runs = list(csv.DictReader(file))
    figure, axes = plt.subplots(figsize=(5, 4))
    ends = [300, 6000]
    axes.fill_between(ends, [0.75 * it for it in ends], [1.25 * it for it in ends], color="#dddddd", label="within 25%")
    for costs in sorted({run["costs"] for run in runs}):
        points = [(int(run["served"]), int(run["predicted"])) for run in runs if run["costs"] == costs]
        axes.plot(*zip(*points, strict=True), "o", label=costs)
    axes.set(xlabel="served a second", ylabel="predicted beforehand", xscale="log", yscale="log", xlim=ends)
    for axis in (axes.xaxis, axes.yaxis):
        axis.set_ticks([500, 1000, 2000, 4000], ["500", "1,000", "2,000", "4,000"])
    axes.minorticks_off()
    axes.legend()
    figure.tight_layout()
    figure.savefig(target, dpi=80)


if __name__ == "__main__":
    {"reduce": reduce, "plot": plot, "growth": growth, "predictions": predictions}[sys.argv[1]](*sys.argv[2:])
