"""How long one costly Boolean search takes on a full shard of synthetic text, when the node's cores are idle.

    lone_searches.py WORK --baseline OLD/target/release/tideline

The older program loads the shard, which WORK keeps for the next run, and each program searches a copy of it. They take
turns, and their counts, hits and score bits must agree. About a third of the documents match each W/5.
"""

import argparse
import contextlib
import os
from pathlib import Path

import boolean
from harness import rig


def phrase(words):
    return {"filter": {"match": f'"{words}"'}}


# The corpus spells a word's rank in syllables. Its commonest words are ba, ca and da.
SEARCHES = {
    "count ta* W/5 be*": {"filter": {"match": "ta* W/5 be*"}, "count": True},
    "count mo* W/5 ca*": {"filter": {"match": "mo* W/5 ca*"}, "count": True},
    "count a common phrase": phrase("ba ca") | {"count": True},
    "top 10 of a common phrase": phrase("ca da") | {"text": "ca da"},
}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("work", type=Path)
    parser.add_argument("--program", type=Path, default=rig.ROOT / "target/release/tideline")
    parser.add_argument("--baseline", type=Path, required=True)
    parser.add_argument("--documents", type=int, default=5_000_000)
    parser.add_argument("--cores", type=int, default=16)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    options.work.mkdir(parents=True, exist_ok=True)
    cores, corpus = sorted(os.sched_getaffinity(0)), options.work / "corpus"
    programs = {"new": options.program, "old": options.baseline}
    rigs = {name: rig.Rig(options.work, it, None, options.documents, cores) for name, it in programs.items()}
    if not corpus.exists():
        with rigs["old"].serve(corpus, cores) as node:
            rig.output(rigs["old"].bench_command(node.url, "--dimensions", 0, "--load-only", "0/1"))
            node.settle()
    with contextlib.ExitStack() as running:
        nodes = {name: running.enter_context(it.node(corpus, cores[: options.cores])) for name, it in rigs.items()}
        for _ in range(options.rounds):
            for label, request in SEARCHES.items():
                (new_ms, new), (old_ms, old) = (boolean.time_tideline(node, [request]) for node in nodes.values())
                assert new == old, f"{label}: the programs disagree"
                print(f"{label}: new {new_ms:.3g} ms, old {old_ms:.4g} ms, count {new[0][0]}", flush=True)


if __name__ == "__main__":
    main()
