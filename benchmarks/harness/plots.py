"""Draws the plots of the results of `run.py`, with each kind of processor side by side."""

from statistics import median

import matplotlib.pyplot as plt

from harness.report import RESULTS, goal, is_met, measured
from harness.targets import TARGETS, TEXT_CASES

MET, MISSED, OURS, THEIRS = "#2a7f62", "#c0392b", "#1f5f8b", "#aaaaaa"


def draw(machines):
    plt.switch_backend("agg")
    plt.rcParams.update({"font.size": 9, "axes.spines.top": False, "axes.spines.right": False})
    for name, plot in (("targets", targets), ("text", text), ("scale", scale)):
        shown = {machine.upper(): it for machine, it in machines.items() if name == "targets" or name in it}
        if shown:
            plot(shown).savefig(RESULTS / f"{name}.png", dpi=90, bbox_inches="tight")


def spread(runs):
    """As matplotlib takes error bars."""
    return [[median(it) - min(it) for it in runs], [max(it) - median(it) for it in runs]]


def targets(machines):
    names = {it: f"{it.row}: {it.what}".replace("`", "") for it in TARGETS if goal(it)}
    figure, panels = plt.subplots(1, len(machines), figsize=(7, 0.22 * len(names)), sharex=True, sharey=True)
    for axes, (machine, results) in zip(panels, machines.items(), strict=True):
        rows = [(it, ratios) for it, _, _, ratios in measured(results) if it in names]
        margins = [[ratio / it.at_least if it.at_least else it.at_most / ratio for ratio in runs] for it, runs in rows]
        axes.barh(
            [list(names).index(it) for it, _ in rows],
            [median(runs) - 1 for runs in margins],
            left=1,
            xerr=spread(margins),
            color=[MET if is_met(it, median(runs)) else MISSED for it, runs in rows],
        )
        axes.axvline(1, color="black", linewidth=0.8)
        axes.set(title=machine, xscale="log", xlabel="times better than the target", ylim=(len(names), -1))
        axes.set_xticks([0.25, 0.5, 1, 2, 4], ["1/4", "1/2", "1", "2", "4"])
        axes.set_yticks(range(len(names)), names.values())
        axes.minorticks_off()
    return figure


def text(machines):
    figure, panels = plt.subplots(len(machines), 2, figsize=(9, 2.4 * len(machines)), squeeze=False, layout="tight")
    for pair, (machine, results) in zip(panels, machines.items(), strict=True):
        for axes, k in zip(pair, (10, 10_000), strict=True):
            for shift, prefix, label, color in ((-0.2, "", "Tideline", OURS), (0.2, "tantivy/", "tantivy", THEIRS)):
                runs = [results["text"][f"{prefix}{case}/{k}_ms"] for case in TEXT_CASES]
                places = [place + shift for place in range(len(runs))]
                axes.bar(places, [median(it) for it in runs], 0.4, yerr=spread(runs), label=label, color=color)
            axes.set_xticks(range(len(TEXT_CASES)), list(TEXT_CASES))
            axes.set(title=f"{machine}, k = {k:,}", xlabel="terms", ylabel="ms a search")
    panels[0, 0].legend(frameon=False)
    return figure


def scale(machines):
    figure, panels = plt.subplots(1, 3, figsize=(9, 2.6), layout="tight")
    for axes, kind in zip(panels, ("vector", "text", "mix"), strict=True):
        for machine, results in machines.items():
            points = {name: runs for name, runs in results["scale"].items() if name.startswith(f"{kind}/")}
            millions = [int(name.split("/")[1].removesuffix("_ms")) / 1e6 for name in points]
            costs = [median(runs) for runs in points.values()]
            in_proportion = axes.axline((0, 0), (millions[0], costs[0]), color=THEIRS, linestyle="--")
            axes.errorbar(millions, costs, spread(points.values()), marker="o", label=machine)
        in_proportion.set_label("in proportion")
        axes.set(title=kind, xlabel="million documents", ylabel="CPU ms a search", xlim=0, ylim=0)
    panels[0].legend(frameon=False)
    return figure
