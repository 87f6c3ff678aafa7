"""Reads the searches.csv that `tideline bench --record` leaves."""

import csv

LATE_MS = 1000
OUTCOMES = ["in_time", "late", "refused", "failed"]


def read_rows(path):
    with open(path) as file:
        return list(csv.DictReader(file))


def outcome(search):
    if search["failure"]:
        return "refused" if search["failure"] == "Overloaded" else "failed"
    return "in_time" if float(search["ms"]) < LATE_MS else "late"
