"""What every machine of a run knows beforehand: the hosts, their parts, and the timetable."""

import json
import subprocess
import time
from dataclasses import asdict, dataclass
from pathlib import Path

FAULTS = ["killed", "paused", "cut off", "slowed"]
FAULT_SECONDS = 10
VICTIMS = ["a machine", "a coordinator", "the leader"]
# Who suffers what, in turn. A coordinator is a voter that doesn't lead.
# The machine's copy takes longest, and so is last.
FAULT_SLOTS = [
    *((victim, fault) for victim in VICTIMS for fault in FAULTS),
    *((victim, "emptied") for victim in ("a coordinator", "the leader", "a machine")),
]
# A fault, and as long again without one.
FAULT_SLOT_SECONDS = 2 * FAULT_SECONDS
# Each phase begins with the usual traffic alone. This is a whole number of its cycles of bursts.
LEAD_IN_SECONDS = 10
# Each of these begins with a quiet window, since machines differ too much from one minute to the next for any other
# comparison. It then lasts for `--trial-seconds`.
TRIALS = ["split", "bulk", "bulk-slow", "dead", "over", "deep", "batches"]
QUIET_SECONDS = 20
# After a phase, the generator asks which writes each sampled answer's snapshot holds.
GAP_SECONDS = 10
# The first is the one that is cut off.
ZONES = "abc"
MOST_FOUNDERS = 5


@dataclass
class Plan:
    # They hold no replicas, and coordinate the searches. Only the founders among them really vote.
    voters: list[str]
    machines: list[str]
    # The first sends the usual traffic, and a second the flood and the overload.
    generators: list[str]
    shards: int
    nodes_each: int
    first_port: int

    @classmethod
    def read(cls, folder):
        return cls(**json.loads((folder / "plan.json").read_text()))

    def write(self, folder, program):
        """Also writes each node's configuration and certificate."""
        nodes = [f"{host}:{self.first_port}@no-replicas" for host in self.voters]
        nodes += [f"{host}:{port}@{self.zone(host)}" for host, port in self.data_nodes()]
        founders = min(len(self.voters), MOST_FOUNDERS)
        for command in (["init", *nodes[:founders]], ["add", *nodes[founders:]]):
            subprocess.run([program, "cluster", *command, "--folder", folder], check=True, stdout=subprocess.DEVNULL)
        Path(folder, "plan.json").write_text(json.dumps(asdict(self)))

    def zone(self, host):
        """Voters stand in the zones too, and fail with them."""
        return ZONES[(self.voters if host in self.voters else self.machines).index(host) % len(ZONES)]

    def ports(self):
        """For clients. Other nodes use the port after each."""
        return range(self.first_port, self.first_port + 2 * self.nodes_each, 2)

    def nodes(self):
        """Hosts and ports, in the order of the nodes' numbers."""
        return [(host, self.first_port) for host in self.voters] + self.data_nodes()

    def data_nodes(self):
        return [(host, port) for host in self.machines for port in self.ports()]

    def victims(self):
        """The machine that suffers each fault. They are of one zone, and so share no shard."""
        faults = [*FAULTS, "emptied"]
        hosts = self.machines_in(ZONES[1])
        return {fault: hosts[place * len(hosts) // len(faults)] for place, fault in enumerate(faults)}

    def machines_in(self, zone):
        return [host for host in self.machines if self.zone(host) == zone]

    def urls(self):
        return [f"https://{host}:{port}" for host, port in self.data_nodes()]

    def voter_urls(self):
        return [f"https://{host}:{self.first_port}" for host in self.voters]


@dataclass
class Phase:
    name: str
    # When its traffic begins, in Unix seconds, and how long that lasts.
    begins: float
    seconds: float

    def trial_time(self):
        return self.begins + QUIET_SECONDS

    def fault_time(self, slot):
        return self.begins + LEAD_IN_SECONDS + slot * FAULT_SLOT_SECONDS


def fault_slots(options):
    return [(victim, fault) for victim, fault in FAULT_SLOTS if victim in options.victims and fault in options.faults]


def timetable(options, begins):
    """The phases that `options.steps` names. The others of those steps take as long as they take."""
    short = LEAD_IN_SECONDS + options.short_seconds
    faults = (len(fault_slots(options)) - 1) * FAULT_SLOT_SECONDS + FAULT_SECONDS
    lengths = {
        "warm-up": 2 * LEAD_IN_SECONDS,
        "steady": options.steady_seconds,
        "faults": LEAD_IN_SECONDS + faults + options.copy_seconds,
        "zone": short + FAULT_SLOT_SECONDS,
        "restarts": short + FAULT_SLOT_SECONDS,
        "flood": short,
        "twice": short,
        "no-cutoffs": LEAD_IN_SECONDS + short,
        **dict.fromkeys(TRIALS, QUIET_SECONDS + options.trial_seconds),
    }
    phases = []
    for name in filter(lengths.__contains__, options.steps):
        begins += options.restart_seconds * (name == "no-cutoffs")
        phases.append(Phase(name, begins, lengths[name]))
        begins += lengths[name] + GAP_SECONDS * (name != "warm-up")
    return phases


def sleep_until(unix_seconds):
    time.sleep(max(0, unix_seconds - time.time()))
