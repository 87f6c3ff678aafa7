"""Draws a run by the second: what became of its searches, how long they took, and how busy the machines were."""

import csv

import matplotlib.pyplot as plt

from report import LATE_MS, OUTCOMES

COLOURS = ["#2a7f62", "#e0a030", "#aaaaaa", "#c0392b"]


def read(path):
    return list(csv.DictReader(path.read_text().splitlines()))


def draw(seconds_path, windows_path, target):
    plt.switch_backend("agg")
    plt.rcParams.update({"font.size": 9, "axes.spines.top": False, "axes.spines.right": False})
    rows = {int(row["second"]): row for row in read(seconds_path)}
    seconds = range(min(rows), max(rows) + 1)

    def column(name):
        return [float(rows[second][name]) if second in rows else float("nan") for second in seconds]

    figure, (counts, times, cores) = plt.subplots(3, figsize=(11, 7), sharex=True, height_ratios=[3, 3, 2])
    labels = [outcome.replace("_", " ") for outcome in OUTCOMES]
    counts.stackplot(seconds, *map(column, OUTCOMES), labels=labels, colors=COLOURS, linewidth=0)
    counts.set(ylabel="searches due")
    for name, label in (("p99_ms", "p99"), ("p50_ms", "median"), ("text_p50_ms", "median of keyword searches")):
        times.plot(seconds, column(name), label=label, linewidth=0.7)
    times.axhline(LATE_MS, color=COLOURS[-1], linewidth=0.7, linestyle="--")
    times.set(ylabel="ms to an answer", ylim=0)
    for name, label in (
        ("busy_cores", "in all"),
        ("node_cores", "in the nodes"),
        ("stolen_cores", "taken by the host"),
    ):
        cores.plot(seconds, column(name), label=label, linewidth=0.7)
    cores.set(
        ylabel="cores, mean machine",
        xlabel="second",
        ylim=(0, 1.4 * max(float(row["busy_cores"]) for row in rows.values())),
    )
    for window in read(windows_path):
        if window["window"] != "faults":
            begins = int(window["second"])
            counts.text(begins, 1, window["window"], rotation=45, transform=counts.get_xaxis_transform(), fontsize=8)
            for axes in (counts, times, cores):
                axes.axvline(begins, color="black", linewidth=0.3)
    for axes in (counts, times, cores):
        axes.legend(loc="upper left", ncols=4, fontsize=8)
    figure.tight_layout()
    figure.savefig(target, dpi=90)
