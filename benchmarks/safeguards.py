#!/usr/bin/env python3
"""Measures the operations that wait for a safeguard, on three nodes with keys, HTTPS and an audit log.

    benchmarks/safeguards.py PROGRAM

It prints one line of JSON: cheap searches a second from 1 and from 64 clients, and the seconds that it takes to
import a mailbox, to import it again, and to purge a document.
"""

import argparse
import contextlib
import json
import os
import re
import subprocess
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

CHEAP_SEARCHES = "--documents 5000 --dimensions 0 --kinds text=100 --k 10=100 --writes 0 --class-ms 0 --seconds 5"
MESSAGES = 20_000


@dataclass
class Cluster:
    program: str
    environment: dict[str, str]

    def run(self, command: str) -> str:
        return subprocess.check_output([self.program, *command.split()], env=self.environment, text=True)

    def seconds(self, command: str) -> float:
        began = time.monotonic()
        self.run(command)
        return round(time.monotonic() - began, 2)

    def searches_a_second(self, clients: int) -> float:
        report = self.run(f"bench {CHEAP_SEARCHES} --clients {clients}")
        rate = re.search(r"([\d,.]+) searches", report)
        assert rate, report
        return float(rate[1].replace(",", ""))


@contextlib.contextmanager
def start(program: str, folder: Path) -> Iterator[Cluster]:
    command = [program, "cluster", "up", "--secure", "--data", str(folder)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as nodes:
        try:
            assert nodes.stdout
            url = next(found[0] for line in nodes.stdout if (found := re.search(r"https://[\w.]+:\d+", line)))
            access = {
                "TIDELINE_URL": url,
                "TIDELINE_KEY": (folder / "root.key").read_text().strip(),
                "TIDELINE_CA": str(folder / "authority.pem"),
                "XDG_STATE_HOME": str(folder.parent),
            }
            yield Cluster(program, os.environ | access)
        finally:
            nodes.terminate()


def message(number: int) -> str:
    return (
        "From ann@example.com Mon Jan  1 10:00:00 2001\nFrom: ann@example.com\nTo: bob@example.com\n"
        f"Date: Mon, 1 Jan 2001 10:00:00 +0000\nMessage-ID: <{number}@example.com>\nSubject: Memo {number}\n\n"
        f"The price of lot {number} is fixed.\n\n"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    program = parser.parse_args().program
    with tempfile.TemporaryDirectory() as scratch, start(program, Path(scratch, "cluster")) as cluster:
        mailbox, memo = Path(scratch, "ann.mbox"), Path(scratch, "memo.jsonl")
        mailbox.write_text("".join(map(message, range(MESSAGES))))
        memo.write_text('{"id": "memo", "text": "price"}\n')
        cluster.run(f"import memos {memo} --create")
        figures = {
            "searches_of_1_client": cluster.searches_a_second(1),
            "searches_of_64_clients": cluster.searches_a_second(64),
            "import_s": cluster.seconds(f"import mail {mailbox} --create"),
            "import_again_s": cluster.seconds(f"import mail {mailbox} --repeat"),
            "purge_s": cluster.seconds("purge memos memo --yes"),
        }
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
