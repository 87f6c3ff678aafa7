"""What machines with nodes and load generators have in common."""

import os
import re
import shutil
import subprocess
import threading
import time
from pathlib import Path

from api import Api

TIMEOUT_SECONDS = 2400
CPU_COLUMNS = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]


def wait_for(look, every_seconds=1):
    """Returns the first true result of `look`."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (result := look()):
        assert time.monotonic() < deadline, "waited too long"
        time.sleep(every_seconds)
    return result


class Host:
    def __init__(self, plan, options):
        self.plan = plan
        self.options = options
        self.api = Api(options.folder)
        self.out = options.out / options.name
        self.out.mkdir(parents=True, exist_ok=True)
        options.data.mkdir(parents=True, exist_ok=True)

    def note(self, event):
        print(time.strftime("%T"), event, flush=True)
        with open(self.out / "events.txt", "a") as events:
            print(f"{time.time():.2f}", event, file=events)

    def bench(self, urls, *arguments, collection=None, **popen_options):
        options = self.options
        corpus = ["--documents", options.documents, "--shape", options.shape]
        corpus += ["--collection", collection or self.collection()]
        command = [options.generator, "bench", "--url", ",".join(urls), *corpus, *arguments]
        return subprocess.Popen(list(map(str, command)), env=os.environ | self.api.environment(), **popen_options)

    def collection(self):
        return f"{self.options.shape}-{self.options.documents}"

    def publish_beginning(self, url, unix_seconds):
        """The one thing that machines tell each other, as the name of an empty collection."""
        wait_for(
            lambda: self.api.request(f"{url}/v1/collections/{self.options.name}-{unix_seconds}", {"shards": 1}, "PUT")
        )

    def await_beginning(self, url):
        pattern = rf'"{self.options.name}-(\d{{10}})"'
        return int(wait_for(lambda: re.search(pattern, self.api.request(f"{url}/v1/collections") or ""), 2)[1])

    def node_usage(self):
        """CPU ticks, major faults and heap pages of this machine's nodes."""
        return [0, 0, 0]

    def start_sampling(self):
        """Once a second, what the whole machine has used so far. A gap between lines is a stall of the machine."""

        def sample():
            with open(self.out / "usage.csv", "a", buffering=1) as file:
                names = ["segments_sent", "node_ticks", "node_faults", "node_heap_pages", "disk_free_mb", "read_kb"]
                print("unix", *CPU_COLUMNS, *names, "segments_resent", sep=",", file=file)
                while True:
                    cpu = Path("/proc/stat").read_text().split()[1 : 1 + len(CPU_COLUMNS)]
                    tcp = dict(
                        zip(
                            *map(str.split, re.findall("^Tcp:.*", Path("/proc/net/snmp").read_text(), re.M)),
                            strict=True,
                        )
                    )
                    free_mb = shutil.disk_usage(self.options.data).free >> 20
                    read_kb = re.search(r"^pgpgin (\d+)", Path("/proc/vmstat").read_text(), re.M)[1]
                    print(
                        f"{time.time():.2f}",
                        *cpu,
                        tcp["OutSegs"],
                        *self.node_usage(),
                        free_mb,
                        read_kb,
                        tcp["RetransSegs"],
                        sep=",",
                        file=file,
                    )
                    time.sleep(1 - time.time() % 1)

        threading.Thread(target=sample, daemon=True).start()
