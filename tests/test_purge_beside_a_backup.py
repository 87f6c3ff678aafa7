"""`tideline purge` outlasts a backup that holds purges back."""

import select
import uuid

from support import TIMEOUT_S, Proxy
from test_archives import Case


def purge_beside_a_backup(cluster, urls):
    """Purges overtake the backup until one is refused. It then stands still until the command has spoken."""
    case, purges, commands = Case(cluster, shards=1), [], []
    case.write("secret")

    def purge_and_write(path, _, answer):
        if path.endswith("/seal") and not commands:
            purges.append(case.send("POST", "/purge", {"ids": [str(len(purges))]}))
            if not purges[-1].is_success:
                commands.append(cluster.spawn("purge", case.name, "secret", "--yes", "--url", urls))
                select.select([commands[0].stdout], [], [], TIMEOUT_S)
        if path.endswith(("/seal", "/plan")) and not commands:
            case.write(str(len(purges)), uuid.uuid4().hex)
        return answer

    with Proxy(cluster, purge_and_write) as proxy:
        case.backup_through(proxy).check_returncode()
    output, errors = commands[0].communicate(timeout=TIMEOUT_S)
    assert commands[0].returncode == 0 and "waiting for a backup" in output, errors
    assert "secret" not in case.found()


def test_the_purge_command_waits_for_a_backup_that_holds_purges_back(cluster):
    purge_beside_a_backup(cluster, cluster.urls[0])


def test_a_purge_that_waits_for_a_backup_moves_on_when_its_node_stops(cluster):
    def stop_after_the_refusal(path, _, answer):
        if path.endswith("/purge"):
            first.shutdown()
            first.socket.close()
        return answer

    with Proxy(cluster, stop_after_the_refusal) as first:
        purge_beside_a_backup(cluster, f"{first.url},{cluster.urls[1]}")
