"""Each target, as a ratio of figures from one run of one row."""

from typing import NamedTuple


class Target(NamedTuple):
    row: str
    what: str
    # The ratio is `over` divided by `under`. Each is a figure's name, a tuple of names to add, or a number.
    over: object
    under: object
    at_least: float | None = None
    at_most: float | None = None


TEXT_CASES = {
    f"{count}{suffix}": f"{count} terms{words}"
    for suffix, words in (("", ""), ("+stop", " with stop words"))
    for count in (2, 5, 12)
}
AT_ONCE = {1: "alone", 48: "48 at once"}
KINDS = ("text", "vector", "mix")

TARGETS = [
    Target("vectors", "k = 10: share of the ceiling", "ceiling_ms", "10_ms", at_least=0.7),
    Target("vectors", "k = 10: times FAISS", "faiss/10_ms", "10_ms", at_least=3),
    Target("vectors", "k = 10,000: times FAISS", "faiss/10000_ms", "10000_ms", at_least=2.5),
    Target("vectors", "alone on one core: times sooner than FAISS", "faiss/alone_ms", "alone_ms", at_least=4),
    Target("alone", "times sooner on four cores than on one", "1_ms", "4_ms"),
    *(
        Target(
            "text",
            f"{terms}, k = {k:,}: times tantivy",
            f"tantivy/{case}/{k}_ms",
            f"{case}/{k}_ms",
            at_least=least,
        )
        for k, least in ((10, 1), (10_000, 2.5))
        for case, terms in TEXT_CASES.items()
    ),
    *(
        Target("filters", f"1% by {by}, {how}: share of the CPU", f"{name}/{count}_ms", f"all/{count}_ms", at_most=most)
        for count, how in AT_ONCE.items()
        for name, by, most in (("matter", "`cluster_by`", 0.03), ("dates", "date", 0.1))
    ),
    *(
        Target(
            "hybrid",
            f"{how}: times its two sides",
            f"sum/{count}_ms",
            (f"text/{count}_ms", f"vector/{count}_ms"),
            at_most=1.3,
        )
        for count, how in AT_ONCE.items()
    ),
    *(Target("hard", f"{kind}: times easy data", f"hard/{kind}_ms", f"plain/{kind}_ms", at_most=2) for kind in KINDS),
    *(
        Target("rewritten", f"{kind}: times fresh", f"rewritten/{kind}_ms", f"fresh/{kind}_ms", at_most=1.2)
        for kind in KINDS
    ),
    Target("loading", "documents a second per core and replica", 1e6, "wall_us", at_least=4000),
    Target("meanwhile", "search p99 while loading: times without", "loading/p99_ms", "quiet/p99_ms", at_most=2),
    Target("size", "bytes of memory a document, after a start", "started/memory_bytes", 1, at_most=1200),
    Target("size", "the same, after some searches", "memory_bytes", 1, at_most=1200),
    Target("size", "the same, after loading it all", "loaded/memory_bytes", 1, at_most=1200),
    Target("size", "disk: times the raw data", "disk_bytes", "raw_bytes", at_most=1.3),
    Target("mix", "`tideline bench`: times the baseline", "now_per_core", "baseline_per_core", at_least=3),
]
