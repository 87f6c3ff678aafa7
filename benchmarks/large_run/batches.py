"""One user who keeps many batches of vector searches in flight, and sends the next as soon as one has ended."""

import json
import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from api import Api

SEARCHES = 20
DIMENSIONS = 768
# Encoding a batch takes Python longer than a refusal takes a node, so the same few are sent again and again.
DISTINCT_BATCHES = 64


def random_batch() -> bytes:
    vectors = ([round(random.gauss(0, 1), 3) for _ in range(DIMENSIONS)] for _ in range(SEARCHES))
    return json.dumps({"searches": [{"vector": vector, "k": 100} for vector in vectors]}).encode()


def flood(api: Api, urls: list[str], in_flight: int, until: float) -> Counter[str]:
    """`urls` are those of the route on each node. Returns how many batches were served, and how many were not."""
    batches = [random_batch() for _ in range(DISTINCT_BATCHES)]

    def keep_sending(_: int) -> Counter[str]:
        outcomes = Counter[str]()
        while time.time() < until:
            answer = api.request(random.choice(urls), random.choice(batches), user="greedy")
            outcomes["not served" if answer is None else "served"] += 1
        return outcomes

    with ThreadPoolExecutor(in_flight) as pool:
        return sum(pool.map(keep_sending, range(in_flight)), Counter())
