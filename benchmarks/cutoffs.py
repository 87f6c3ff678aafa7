"""Draws the plot of journal/cutoff-measurements.md from the results that it describes."""

import csv
from pathlib import Path

from matplotlib import pyplot

ROOT = Path(__file__).parent.parent
POLICIES = {
    "NoSharing": "no sharing",
    "KthBest": "k-th best so far",
    "Quota": "quota",
    "QuotaAndKthBest": "quota and k-th best (kept)",
    "PredictedAlone": "quota, predicted alone",
    "PredictedShared": "quota, predicted and shared",
}
CHANNELS = {"0 ms": "0 ms", "1 ms": "1 ms", "20 ms": "20 ms", "lost": "cutoffs lost"}
BAR = 0.2


def draw(axes, rows, k):
    hits = {(row["policy"], row["channel"]): int(row["hits"]) for row in rows if row["k"] == str(k)}
    for place, (channel, label) in enumerate(CHANNELS.items()):
        # A policy that sends no cutoffs was run on one channel only.
        lengths = [hits.get((policy, channel), hits[policy, "0 ms"]) for policy in POLICIES]
        axes.barh([row + (place - 1.5) * BAR for row in range(len(POLICIES))], lengths, BAR, label=label)
    axes.set(xscale="log", xlim=(k, 600 * k), title=f"k = {k:,}", xlabel="hits that reach the coordinator")


def main():
    with open(ROOT / "benchmarks/results/cutoff-policies.csv") as results:
        rows = [row for row in csv.DictReader(results) if row["kind"] == "vector"]
    pyplot.rcParams["svg.fonttype"] = "none"
    figure, panels = pyplot.subplots(1, 3, figsize=(11, 3.8), sharey=True, layout="constrained")
    for axes, k in zip(panels, (10, 1000, 10_000), strict=True):
        draw(axes, rows, k)
    panels[0].set_yticks(range(len(POLICIES)), POLICIES.values())
    panels[0].invert_yaxis()
    panels[1].legend(title="round trip", loc="lower right")
    figure.savefig(ROOT / "docs/plots/cutoffs.svg", metadata={"Date": None})


if __name__ == "__main__":
    main()
