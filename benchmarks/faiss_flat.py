"""Times FAISS's IndexFlatIP on one thread, and prints milliseconds a search as JSON.

faiss_flat.py DOCUMENTS.f32 QUERIES.f32 K...
"""

import json
import sys
import time

import faiss
import numpy as np
import threadpoolctl

DIMENSIONS = 768
BATCHES = (32, 128, 512)


def milliseconds_each(index, queries, k):
    start = time.perf_counter()
    index.search(queries, k)
    return (time.perf_counter() - start) * 1e3 / len(queries)


def main():
    documents, queries = (np.memmap(path, np.float32, "r").reshape(-1, DIMENSIONS) for path in sys.argv[1:3])
    faiss.omp_set_num_threads(1)
    index = faiss.IndexFlatIP(DIMENSIONS)
    index.add(documents)
    # Some builds of OpenBLAS compute wrongly with some kernels.
    scores, found = index.search(queries[:64], 1)
    assert np.allclose(scores[:, 0], np.einsum("ij,ij->i", documents[found[:, 0]], queries[:64]), atol=1e-4)
    figures = {"alone": np.median([milliseconds_each(index, queries[n : n + 1], 10) for n in range(9)])}
    for k in map(int, sys.argv[3:]):
        figures[k] = min(milliseconds_each(index, np.resize(queries, (batch, DIMENSIONS)), k) for batch in BATCHES)
    kernels = {pool.get("architecture") for pool in threadpoolctl.threadpool_info()} - {None}
    print(json.dumps(figures | {"about": f"FAISS {faiss.__version__}, BLAS kernels {sorted(kernels)}"}))


if __name__ == "__main__":
    main()
