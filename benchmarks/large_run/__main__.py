"""Loads a large cluster, and measures it at a fixed rate while machines fail. Nobody needs to attend.

    large_run prepare --folder CLUSTER --voters HOST... --machines HOST... --generators HOST [HOST]
    large_run run --folder CLUSTER --host HOST --data FOLDER --out FOLDER --documents N      on every host at once
    large_run report FETCHED          once each host's --out has been copied to a folder of its own in FETCHED
    large_run times FETCHED           says where the time went
    large_run check FETCHED           holds the sampled answers against the reference; it needs no cluster
    large_run plot SECONDS.csv WINDOWS.csv PLOT.png      draws the two tables that `report` wrote
    large_run rehearse --work FOLDER --documents 80000 --rate 100 --threads 2       all of it on this machine

`large_run` stands for `python3 benchmarks/large_run`. Every host needs that folder, CLUSTER and the two programs.
The hosts' clocks must agree to within a fraction of a second, since each follows the timetable by itself.
To try a power cut, cut the power during a `steady`, and then run `start` and `read-back` under another --name.

To compare two programs on the same data, load with the older, and run `stop keep` once the merges have ended. Then give
each its turns, and run `stop rewind` after each. That takes the whole cluster back to what was kept, its version
included. Give `stop` a run of its own, since no machine waits for the others.

The trials are meant for a --rate that is 70% of the highest, and each begins with a quiet window:
    split             the collection is allowed to split by itself, which it does if its shards are large enough
    bulk, bulk-slow   the second generator loads another collection; in the latter, one machine is slowed throughout
    dead              a machine is killed, and stays dead
    over              the rate rises to 1.1 times the highest
    deep, batches     one user keeps 600 of them in flight

For files that are well beyond memory, give every run --memory-gib, and run `ballast` once after the load.
"""

import argparse
from pathlib import Path

import rehearsal
import report
import times
from generator import Generator
from machine import Machine
from plan import FAULTS, TRIALS, VICTIMS, Plan

PROGRAMS = Path(__file__).resolve().parents[2] / "target/release"
STEPS = [
    "start",
    "load",
    "warm-up",
    "steady",
    "zone",
    "restarts",
    "faults",
    "flood",
    "twice",
    "no-cutoffs",
    "read-back",
]
OTHER_STEPS = ["highest", "saturated", "stop", "keep", "rewind", "ballast", *TRIALS]


def add_run_options(parser):
    parser.add_argument("--folder", type=Path, required=True, help="as `prepare` wrote it")
    parser.add_argument("--host", required=True, help="this machine, as `prepare` was given it")
    parser.add_argument("--data", type=Path, required=True, help="for this machine's nodes")
    parser.add_argument("--out", type=Path, required=True, help="for its records")
    parser.add_argument("--documents", type=int, required=True)
    parser.add_argument("--steps", nargs="+", default=STEPS, choices=[*STEPS, *OTHER_STEPS])
    parser.add_argument("--victims", nargs="+", default=VICTIMS, choices=VICTIMS)
    parser.add_argument("--faults", nargs="+", default=[*FAULTS, "emptied"], choices=[*FAULTS, "emptied"])
    parser.add_argument("--shape", default="embedding")
    parser.add_argument("--rate", type=float, default=1500, help="searches a second")
    parser.add_argument("--writes", type=int, default=200, help="a second")
    parser.add_argument("--ask-voters", action="store_true", help="send requests to them, and not to the other nodes")
    parser.add_argument("--k", help="the share of each k, as for `tideline bench`")
    parser.add_argument("--kinds", help="the share of each kind of ranking, likewise")
    parser.add_argument("--clients", type=int, default=600, help="of `saturated`")
    parser.add_argument("--checks", type=int, default=200, help="answers to keep of each phase")
    parser.add_argument("--threads", type=int, help="of a node; by default its share of the machine's cores")
    parser.add_argument("--memory-gib", type=float, help="of a machine with shards; by default what is available")
    parser.add_argument("--cores", type=int, default=4, help="of a machine, to divide the rate by")
    parser.add_argument("--steady-seconds", type=int, default=300)
    parser.add_argument("--step-seconds", type=int, default=10, help="of `saturated`, and each rate of `highest`")
    parser.add_argument("--short-seconds", type=int, default=30, help="of each phase but `steady` and `faults`")
    parser.add_argument("--trial-seconds", type=int, default=60, help="of each trial, after its quiet window")
    parser.add_argument("--merge-seconds", type=int, default=150, help="the longest wait for merges after the load")
    parser.add_argument("--copy-seconds", type=int, default=50, help="for the emptied machine's copy")
    parser.add_argument("--restart-seconds", type=int, default=20, help="for all nodes to start without cutoffs")


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("--program", type=Path, default=PROGRAMS / "tideline")
    common.add_argument("--generator", type=Path, default=PROGRAMS / "tideline-lab")
    common.add_argument("--name", default="run", help="each run on one cluster needs its own")
    commands = parser.add_subparsers(dest="command", required=True)

    prepare = commands.add_parser("prepare", parents=[common])
    prepare.add_argument("--folder", type=Path, required=True)
    prepare.add_argument("--voters", nargs="+", required=True, help="they coordinate, and the first five also vote")
    prepare.add_argument("--machines", nargs="+", required=True)
    prepare.add_argument("--generators", nargs="+", required=True, help="a second sends all but the usual traffic")
    prepare.add_argument("--shards", type=int, default=400)
    prepare.add_argument("--nodes-each", type=int, default=1)
    prepare.add_argument("--first-port", type=int, default=7700)

    add_run_options(commands.add_parser("run", parents=[common]))
    for name in ("report", "check", "times"):
        commands.add_parser(name, parents=[common]).add_argument("fetched", type=Path)
    plot = commands.add_parser("plot")
    for name in ("seconds", "windows", "target"):
        plot.add_argument(name, type=Path)

    rehearse = commands.add_parser("rehearse", parents=[common], description="Other options go to `run`.")
    rehearse.add_argument("--work", type=Path, required=True)
    rehearse.add_argument("--machines", type=int, default=9)
    options, others = parser.parse_known_args()
    if others and options.command != "rehearse":
        parser.error(f"unknown arguments: {' '.join(others)}")
    if "ballast" in others:
        parser.error("a rehearsal can't have ballast, since each host would take this machine's memory")
    return options, others


def rehearse(options, others):
    rehearsal.isolate()
    plan = Plan(*rehearsal.hosts(5, options.machines), shards=2 * options.machines, nodes_each=1, first_port=7700)
    if not (options.work / "cluster").exists():
        plan.write(options.work / "cluster", options.program)
    common = ["--program", options.program, "--generator", options.generator, "--name", options.name]
    rehearsal.run_everywhere(plan, options, [*common, *others])
    if any(options.work.glob(f"out/*/{options.name}/run.json")):
        records = report.Records(options.work / "out", options.name)
        report.write(records)
        report.check(records, options.generator)


def main():
    options, others = parse_options()
    if options.command == "prepare":
        plan = Plan(
            options.voters, options.machines, options.generators, options.shards, options.nodes_each, options.first_port
        )
        plan.write(options.folder, options.program)
    elif options.command == "run":
        plan = Plan.read(options.folder)
        host = (Generator if options.host in plan.generators else Machine)(plan, options)
        host.start_sampling()
        host.run()
    elif options.command == "report":
        report.write(report.Records(options.fetched, options.name))
    elif options.command == "times":
        run = report.Records(options.fetched, options.name).run
        phases = [phase["name"] for phase in run["phases"]]
        times.print_tables(
            options.fetched, options.name, len(run["plan"]["voters"]), run["phases"][0]["begins"], phases
        )
    elif options.command == "check":
        report.check(report.Records(options.fetched, options.name), options.generator)
    elif options.command == "plot":
        # Only this needs matplotlib.
        import plot

        plot.draw(options.seconds, options.windows, options.target)
    else:
        rehearse(options, others)


main()
