"""A cluster whose hosts are in zones."""

import random
import subprocess
import time

import httpx

from support import PROGRAM, TIMEOUT_S, Cluster


class ZonedCluster(Cluster):
    """`tideline cluster init`, with a loopback address for each host."""

    def __init__(self, folder, zones, *flags):
        self.zones = zones
        network, port = f"127.{random.randrange(1, 250)}.0", random.randrange(10_000, 30_000, 2)
        addresses = [f"{network}.{place + 1}:{port}" for place in range(len(zones))]
        hosts = map("@".join, zip(addresses, zones, strict=True))
        subprocess.run([PROGRAM, "cluster", "init", "--insecure", "--folder", folder, *hosts], check=True)
        command = [PROGRAM, "node", "--threads=2", "--memory-limit=4GiB", *flags, "--config"]
        homes = [folder / f"n{place + 1}" for place in range(len(zones))]
        self.nodes = [{"command": [*command, it / "node.toml"], "log": it / "node.log"} for it in homes]
        self.urls, self._children = [f"http://{it}" for it in addresses], []
        self.http = httpx.Client(trust_env=False, timeout=TIMEOUT_S)

    def members(self, zones):
        return [index for index, zone in enumerate(self.zones) if zone in zones]

    def state(self):
        return self.http.get(f"{self.urls[0]}/v1/cluster").json()

    def start_zones(self, zones):
        for index in self.members(zones):
            self.start(index)
        self.wait_until_ready()

    def stop_zone(self, zone):
        for index in self.members(zone):
            self.stop(index)

    def settle(self, quiet_s):
        began = last_move = time.monotonic()
        while time.monotonic() < last_move + quiet_s:
            if any(shard["moving"] for shard in self.state()["shards"]):
                last_move = time.monotonic()
            assert time.monotonic() < began + 600, "replicas are still moving"
            time.sleep(0.05)
