"""The time of `verify` when few of an archive's ids fit in memory. It compares times, so CI leaves it out."""

import json
import time
from pathlib import Path

from support import Cluster
from test_archives import Case

DOCUMENTS = 40_000


def test_verify_takes_about_as_long_with_a_twentieth_of_the_ids_in_memory(tmp_path):
    def seconds(ids):
        began = time.monotonic()
        cluster.run(
            "verify", "receipt.json", "--archive=archive", "--signers=signers.json", "--ids-in-memory", ids
        )
        return time.monotonic() - began

    with Cluster(tmp_path / "cluster", nodes=1) as cluster:
        cluster.run(
            "bench", "--url", *cluster.urls, "--documents", DOCUMENTS, "--shards", 4, "--load-only", "0/1"
        )
        case = Case(cluster, "bench")
        [sample] = case.ok("POST", "/search", {"k": 1, "include": ["text"]})["hits"]
        answer = case.ok("POST", "/search", {"text": " ".join(sample["text"].split()[:4])})
        case.backup()
        Path("receipt.json").write_text(json.dumps(answer["receipt"]))
        Path("signers.json").write_text(cluster.run("signers"))
    with_all, with_few = seconds(10**8), seconds(DOCUMENTS // 20 + 1)
    print(f"{with_all:.2f} s with all ids in memory, and {with_few:.2f} s with a twentieth")
    assert with_few <= 3 * with_all
