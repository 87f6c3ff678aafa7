"""Turns figures into the table and the plots of docs/performance.md."""

import json
import re
from statistics import median

from rig import ROOT
from targets import TARGETS

RESULTS = ROOT / "benchmarks/results"
PAGE = ROOT / "docs/performance.md"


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


def table(results):
    lines = ["| row | | from | median | range | target | |", "|---|---|---|---|---|---|---|"]
    for target, over, under, ratios in measured(results):
        unit = "ms" if str(target.under).endswith(("_ms", "_ms')")) else ""
        is_ratio = not isinstance(target.over, float) and target.under != 1
        sides = f"{short(median(over))} / {short(median(under))} {unit}".strip() if is_ratio else ""
        goal = verdict = ""
        if target.at_least or target.at_most:
            goal = f"≥ {short(target.at_least)}" if target.at_least else f"≤ {short(target.at_most)}"
            met = sum(is_met(target, ratio) for ratio in ratios)
            verdict = {len(ratios): "met", 0: "**missed**"}.get(met, f"met in {met} of {len(ratios)}")
        spread = f"{short(min(ratios))} to {short(max(ratios))}"
        lines.append(
            f"| `{target.row}` | {target.what} | {sides} | {short(median(ratios))} | {spread} | {goal} | {verdict} |"
        )
    return "\n".join(lines)


def save(results):
    # Only this needs matplotlib.
    import plots

    RESULTS.mkdir(exist_ok=True)
    for row, figures in results.items():
        lines = ",\n".join(f"  {json.dumps(name)}: {runs}" for name, runs in figures.items())
        (RESULTS / f"{row}.json").write_text(f"{{\n{lines}\n}}\n")
    everything = {path.stem: json.loads(path.read_text()) for path in RESULTS.glob("*.json")}
    PAGE.write_text(
        re.sub(r"^\| row \|.*\n(\|.*\n)*", lambda _: table(everything) + "\n", PAGE.read_text(), count=1, flags=re.M)
    )
    plots.draw(everything)
