"""Turns figures into a table of targets and plots, in benchmarks/results/."""

import json
from pathlib import Path
from statistics import median

from harness.rig import ROOT
from harness.targets import TARGETS

RESULTS = ROOT / "benchmarks/results"
# Results are kept apart by the instructions that multiply codes.
MACHINES = ("vnni", "avx2")


def this_machine():
    return "vnni" if "avx512_vnni" in Path("/proc/cpuinfo").read_text() else "avx2"


def runs_of(figures, term):
    if isinstance(term, tuple):
        return [sum(run) for run in zip(*(figures[name] for name in term), strict=False)]
    return figures[term] if isinstance(term, str) else [term] * len(next(iter(figures.values())))


def measured(results):
    """Each target that has figures, its two sides and its ratio in each run."""
    for target in TARGETS:
        if figures := results.get(target.row):
            over, under = runs_of(figures, target.over), runs_of(figures, target.under)
            yield target, over, under, [a / b for a, b in zip(over, under, strict=False)]


def is_met(target, ratio):
    return ratio >= target.at_least if target.at_least else ratio <= target.at_most


def short(number):
    return f"{number:,.0f}" if number >= 100 else f"{number:.3g}"


def goal(target):
    if target.at_least:
        return f"≥ {short(target.at_least)}"
    return f"≤ {short(target.at_most)}" if target.at_most else ""


def cells(target, over, under, ratios):
    """The median with its range and any miss, and the two sides' medians."""
    figure = short(median(ratios))
    if short(min(ratios)) != short(max(ratios)):
        figure += f" ({short(min(ratios))} to {short(max(ratios))})"
    if misses := sum(not is_met(target, ratio) for ratio in ratios if goal(target)):
        figure += " **missed**" if misses == len(ratios) else f" **missed in {misses} of {len(ratios)}**"
    unit = " ms" if str(target.under).endswith(("_ms", "_ms')")) else ""
    is_ratio = not isinstance(target.over, float) and target.under != 1
    return [figure, f"{short(median(over))} / {short(median(under))}{unit}" if is_ratio else ""]


def table(machines):
    """Two columns for each kind of processor."""
    columns = [{it[0]: cells(*it) for it in measured(results)} for results in machines.values()]
    head = ["row", "", "target", *(word for name in machines for word in (name.upper(), "from"))]
    lines = [head, ["---"] * len(head)]
    for target in TARGETS:
        if any(target in column for column in columns):
            figures = (cell for column in columns for cell in column.get(target, ["not run", ""]))
            lines.append([f"`{target.row}`", target.what, goal(target), *figures])
    return "\n".join(f"| {' | '.join(line)} |" for line in lines)


def save(machine, results):
    # Only this needs matplotlib.
    from harness import plots

    (RESULTS / machine).mkdir(parents=True, exist_ok=True)
    for row, figures in results.items():
        lines = ",\n".join(f"  {json.dumps(name)}: {runs}" for name, runs in figures.items())
        (RESULTS / machine / f"{row}.json").write_text(f"{{\n{lines}\n}}\n")
    machines = {
        name: {path.stem: json.loads(path.read_text()) for path in (RESULTS / name).glob("*.json")} for name in MACHINES
    }
    (RESULTS / "targets.md").write_text(table(machines) + "\n")
    plots.draw(machines)
