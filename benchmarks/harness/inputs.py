"""What rows measure on. Each function returns a path in the work folder, and fills it the first time."""

import fcntl
import os

from harness.rig import clone, output

GROWTH_STEPS = 3
MEMORY_AFTER_LOADING = "memory-after-loading"


def plain(rig):
    """A node's folder, with the corpus in one shard."""
    return loaded(rig, "plain", None, lambda url: output(rig.bench_command(url, "--load-only", "0/1")))


def hard(rig):
    return loaded(
        rig, "hard", None, lambda url: output(rig.bench_command(url, "--load-only", "0/1", "--shape", "hard"))
    )


def rewritten(rig):
    return loaded(rig, "rewritten", plain(rig), lambda url: rig.probe("rewrite", url))


def growing(rig):
    """One shard on its way to five times the usual size, by its number of documents."""
    corpora, last, full = {}, None, 5 * rig.documents
    for step in range(GROWTH_STEPS):

        def load(url, step=step):
            output(rig.bench_command(url, "--load-only", f"{step}/{GROWTH_STEPS}", documents=full))

        last = corpora[full * (step + 1) // GROWTH_STEPS] = loaded(rig, f"growing{step}", last, load)
    return corpora


def tantivy(rig):
    return cached(rig, "tantivy", lambda folder: rig.probe("tantivy", folder))


def vectors(rig):
    def save(folder):
        folder.mkdir()
        rig.probe("vectors", folder / "documents", folder / "queries")

    return cached(rig, "vectors", save)


def loaded(rig, name, start, load):
    def make(folder):
        if start:
            clone(start, folder)
        with rig.serve(folder, sorted(os.sched_getaffinity(0))) as node:
            load(node.url)
            node.settle()
            (folder / MEMORY_AFTER_LOADING).write_text(str(node.memory_bytes()))

    return cached(rig, name, make)


def cached(rig, name, make):
    path = rig.work / f"{name}-{rig.documents}"
    with open(f"{path}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not path.exists():
            with rig.scratch() as draft:
                make(draft / "made")
                (draft / "made").rename(path)
    return path
