"""What the errors and the faults mean to a checker."""

import bisect
import itertools

from promises_record import code

STATUS = {
    "invalid_request": 400,
    "unauthorized": 401,
    "forbidden": 403,
    "not_found": 404,
    "conflict": 409,
    "snapshot_purged": 410,
    "too_large": 413,
    "overloaded": 429,
    "corrupt_data": 500,
    "shard_unavailable": 503,
    "shard_rejoining": 503,
    "no_quorum": 503,
    "outcome_unknown": 503,
    "incomplete": 504,
    "disk_full": 507,
    "memory_full": 507,
}


RETRYABLE = {name for name, status in STATUS.items() if status in (429, 503, 504, 507)}


FAULT_PROMISES = {
    "kill|terminate": [3, 6, 10],
    "pause": [10],
    "partition|isolate|one-way|bridge": [5, 8, 10],
    "packet-loss|reset-links": [5, 8, 10],
    "empty|old-|new-machine|forgetful": [6, 11],
    "flip": [6, 75],
    "(full|frozen|failing)-disk": [76],
    "descriptors": [85],
    "power-loss": [3, 77],
    "clock": [78],
    "drain|-node|zombie": [79],
    "more-replicas": [80],
}


class Highest:
    """The highest of some numbers that were known before a given moment."""

    def __init__(self, pairs):
        pairs = sorted(pairs)
        self.times, self.numbers = (
            [time for time, _ in pairs],
            [0, *itertools.accumulate((n for _, n in pairs), max)],
        )

    def before(self, moment):
        return self.numbers[bisect.bisect_left(self.times, moment)]


def may_have_acted(entry):
    return (
        entry["status"] == 200 or code(entry) == "outcome_unknown" or entry["status"] == 0 and entry["sent"]
    )
