"""Imports that are killed at random, beside a rival importer, a tagger and a purger."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import tideline
from support import TIMEOUT_S, eventually
from test_import import save
from test_import_keeps_tags import texts

DOCUMENTS = 4000
KILLS = 12


def edition(number):
    """Every tenth id also has an earlier record, far from its last."""
    drafts = [{"id": f"D{it:04}", "text": "draft"} for it in range(0, DOCUMENTS, 10)]
    return drafts + [{"id": f"D{it:04}", "text": f"edition {number} of {it}"} for it in range(DOCUMENTS)]


class Reviewers:
    """Each notes what the cluster has acknowledged."""

    def __init__(self, cluster, collection, dice):
        self.cluster, self.collection, self.dice = cluster, collection, dice
        self.is_over = threading.Event()
        self.tags, self.removed = {}, set()

    def some_ids(self, count):
        sample = {"sample": str(self.dice.random())}
        return [hit.id for hit in self.collection.search(sort=sample, k=count)]

    def tag(self):
        while not self.is_over.is_set():
            tag = f"tag-{self.dice.random()}"
            try:
                ids = self.some_ids(20)
                self.collection.write(patch=[{"id": id, "add": {"tags": [tag]}} for id in ids])
            except (tideline.NotFound, tideline.SnapshotPurged):
                continue
            for id in ids:
                self.tags.setdefault(id, set()).add(tag)

    def remove(self):
        while not self.is_over.wait(0.2):
            ids = self.some_ids(2)
            for id in ids[:1]:
                self.cluster.run("purge", self.collection.name, id, "--yes")
            if ids[1:]:
                self.collection.write(delete=ids[1:])
            self.removed.update(ids)


@pytest.mark.parametrize("replaces", [False, True], ids=["insert", "replace"])
def test_no_tag_is_lost_and_nothing_comes_back(cluster, empty, replaces):
    seed = random.randrange(2**32)
    print("seed", seed)
    dice = random.Random(seed)
    empty.add_attributes({"tags": "keywords"})
    if replaces:
        empty.upload(edition(0))
    records = edition(1)
    save("in.jsonl", records)
    command = ["import", empty.name, "in.jsonl", *["--replace"] * replaces]
    reviewers = Reviewers(cluster, empty, dice)

    def rival():
        """It begins with the last documents, so that the two importers meet."""
        last = records[: -DOCUMENTS - 1 : -1]
        for start in range(0, DOCUMENTS, 200):
            empty.upload(last[start : start + 200], batch_size=25, replace=replaces)
            time.sleep(dice.uniform(0, 0.2))

    with ThreadPoolExecutor() as pool:
        workers = [pool.submit(reviewers.tag), pool.submit(reviewers.remove)]
        try:
            other = pool.submit(rival)
            for _ in range(KILLS):
                child = cluster.spawn(*command, "--batch-size", dice.randint(5, 40))
                time.sleep(dice.uniform(0.05, 0.5))
                child.kill()
                errors = child.communicate(timeout=TIMEOUT_S)[1]
                assert child.returncode <= 0, errors
            eventually("tags and removals", lambda: reviewers.tags and reviewers.removed)
            cluster.run(*command, "--batch-size=50")
            other.result()
            cluster.run(*command)
        finally:
            reviewers.is_over.set()
    for worker in workers:
        worker.result()

    expected = {it["id"]: it["text"] for it in records if it["id"] not in reviewers.removed}
    assert texts(empty) == expected
    found = {hit.id: set(hit.attributes.get("tags", [])) for hit in empty.ranking(include=["attributes"])}
    assert found == {id: reviewers.tags.get(id, set()) for id in expected}
