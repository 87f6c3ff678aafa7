#!/usr/bin/env python3
"""Shows how well real embeddings and the corpus's shape `embedding` prune, side by side at equal quantiles.

    cargo build --release -p tideline-corpus --example vectors
    benchmarks/embeddings/compare.py FOLDER target/release/examples/vectors

FOLDER is what make.py filled. A cell has the median cutoff, and then the planes of 64 dimensions that are multiplied:
for a row by itself, and when a stripe of 16 rows goes on until all are ruled out. These are counts, not times.
"""

import subprocess
import sys
from pathlib import Path

import numpy as np

DIMENSIONS = 768
PLANE = 64
STRIPE = 16
QUERIES = 240
COUNTED_ROWS = 32_768
QUANTILES = (1e-2, 1e-3, 1e-4, 1e-5)
# About what the codes lose, which lowers every cutoff.
CODING_LOSS = 0.01


def tails(vectors):
    """For each vector and plane, its length from that plane on."""
    energies = (vectors**2).reshape(len(vectors), -1, PLANE).sum(2)
    return np.sqrt(np.cumsum(energies[:, ::-1], 1)[:, ::-1])


def column(documents, queries):
    sample = documents[::10].astype(np.float64)
    axes = np.linalg.eigh(sample.T @ sample)[1][:, ::-1].astype(np.float32)
    queries = queries[:QUERIES]
    ranked = -np.sort(-(queries @ documents.T))
    rows, rotated = documents[:COUNTED_ROWS] @ axes, queries @ axes
    row_tails, query_tails = tails(rows), tails(rotated)
    bounds = [
        rotated[:, : plane * PLANE] @ rows[:, : plane * PLANE].T + np.outer(query_tails[:, plane], row_tails[:, plane])
        for plane in range(1, DIMENSIONS // PLANE)
    ]
    for quantile in QUANTILES:
        cutoffs = ranked[:, round(quantile * len(documents)) - 1]
        alive = np.logical_and.accumulate([bound >= cutoffs[:, None] - CODING_LOSS for bound in bounds])
        alone = 1 + alive.sum(0).mean()
        in_stripes = 1 + alive.reshape(*alive.shape[:2], -1, STRIPE).any(3).sum(0).mean()
        yield f"{np.median(cutoffs):.3f}; {alone:.2f}, {in_stripes:.2f}"


def main():
    folder, generator = sys.argv[1:]

    def read(name):
        return np.fromfile(Path(folder) / f"{name}.f32", np.float32).reshape(-1, DIMENSIONS)

    def generate(what, count):
        output = subprocess.run([generator, what, "embedding", str(count)], stdout=subprocess.PIPE, check=True).stdout
        return np.frombuffer(output, np.float32).reshape(-1, DIMENSIONS)

    real = read("documents")
    columns = {
        "quantile": (f"{quantile:.0e}" for quantile in QUANTILES),
        "real, documents as queries": column(real, read("likes")),
        "real, short texts as queries": column(real, read("texts")),
        "the shape `embedding`": column(generate("documents", len(real)), generate("queries", QUERIES)),
    }
    for row in [columns, ["---"] * len(columns), *zip(*columns.values(), strict=True)]:
        print("|", " | ".join(row), "|")


if __name__ == "__main__":
    main()
