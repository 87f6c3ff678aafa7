"""The whole run on one machine, with a network namespace in place of each host. It needs root."""

import contextlib
import os
import subprocess
import sys

NETWORK = "10.200.0"


def hosts(voters, machines):
    """The addresses of the voters, the other machines and the two generators."""
    addresses = [f"{NETWORK}.{number + 1}" for number in range(voters + machines + 2)]
    return addresses[:voters], addresses[voters:-2], addresses[-2:]


def isolate():
    """Starts this program again in a network of its own. Its processes all end when it does."""
    if "TIDELINE_ISOLATED" not in os.environ:
        unshare = ["unshare", "--net", "--pid", "--kill-child", "--mount-proc"]
        os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], os.environ | {"TIDELINE_ISOLATED": "1"})
    ip("link add bridge type bridge", "link set bridge up")


def ip(*commands, inside=()):
    for command in commands:
        subprocess.run([*inside, "ip", *command.split()], check=True)


@contextlib.contextmanager
def namespace(address):
    """Yields a command that runs another at that address."""
    command = ["unshare", "--net", "sh", "-c", "echo; cat"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as keeper:
        keeper.stdout.readline()
        inside = ["nsenter", f"--net=/proc/{keeper.pid}/ns/net"]
        link = f"link{keeper.pid}"
        ip(f"link add {link} type veth peer name eth0 netns {keeper.pid}", f"link set {link} master bridge up")
        ip(f"address add {address}/24 dev eth0", "link set eth0 up", "link set lo up", inside=inside)
        yield inside


def run_everywhere(plan, options, arguments):
    with contextlib.ExitStack() as stack:
        scripts = []
        for host in plan.voters + plan.machines + plan.generators:
            own = ["--host", host, "--data", options.work / "data" / host, "--out", options.work / "out" / host]
            command = [sys.executable, sys.argv[0], "run", "--folder", options.work / "cluster", *own, *arguments]
            output = None if host == plan.generators[0] else subprocess.DEVNULL
            scripts.append(subprocess.Popen([*stack.enter_context(namespace(host)), *command], stdout=output))
        assert not any(script.wait() for script in scripts)
