# The first rolling upgrade

Cluster version 3 lets a collection be given more replicas, and is the first version that serves together with the one before it.
Nodes stop offering the old version in their handshake once the cluster has passed it, so an old program is refused by name.
The tests build the old program from the repository's history, and run it beside the new one under load and faults.

[The upgrade guide](../docs/guides/upgrade.md#an-upgrade) has the procedure, and [formats](../docs/explanation/formats.md) the rules.

## The problem

[Tags, a handshake and a version in the log](formats.md) had been built, but had only met programs that claimed a later version.
Nobody knew whether two real programs would serve together. To find out we needed a change of format that was worth having anyway.

## Which change

| candidate | what became of it |
|---|---|
| A new command that creates a collection, so that a drain which begins in the same moment can't cost it a replica | The race was real, but needs no new format. The creating node now writes the number of replicas into the old command, which is then refused if a drain overtakes it. That also works in a cluster that is half upgraded. A new command would have had to refuse every creation during an upgrade, or fall back to the old one. |
| API keys that expire | An old node would skip the field and honour the key, which shows the danger well. But it would have been the first promise that rests on a clock. |
| **More replicas for a collection** | Chosen. A collection that was created on one node kept one replica for good, and the only cure was a backup and a restore. It needs two commands, a stored field, and a changed field of a stored move. |

A replica is added by a move that no replica leaves. The rule for a move already asked for a majority of the old set and of the
new, so only the size of the new set had to be counted, where it had been taken to equal the old. Lowering the number would need a move
with no newcomer, and was left out.

An addition is called off when one of the shard's replicas is declared dead. Going from three to four needs three of the four, so with two
dead it could never end, and it would have blocked the moves that replace them.

## What an old program met

The design said that a program which finds its cluster at a later version says so and stops. Reading the code for this change showed that it
often would not. The raise and the first new command reach a follower in one reply, the old program can't decode that reply, and so it never sees
the raise. It would have waited for a leader for ever, with only a debug line in its log. The old program can't be changed any more, so the cure is
on the new side: a node that knows its cluster to be at version 3 offers `3-3` in the handshake, where it offered `2-3`. The old program
already logs that refusal, with both ranges.

A request that would change nothing, or would be refused anyway, is judged before the version is raised. Otherwise a typing error
would close the way back.

## How the tests get an old program

| option | why not, or why |
|---|---|
| A flag that makes today's program claim version 2 | It shares every type with today's, so it can't show that a message has changed. We had that test already. |
| A program stored in the repository | Tens of megabytes for each version and each processor. |
| **Building the old commit** | Chosen. It is built once, without optimisation, and only the program is kept. A source archive has no history, so there the tests are skipped. |

The build takes 10.5 minutes of CPU, and the five tests two to three minutes on a busy machine.

## Runs

`tideline chaos run --upgrade-from` started each cluster with a release build of `8dcfddd`, and upgraded it to a development build during 90 s of
faults, at 150 actions a second. In each run one node went back to the old program for a while, and in the end every shard had four replicas.
All ran on one busy machine, so none had a partition or a power loss. With small thresholds, messages go through relays, and logs are compacted all the time.

| seed | nodes | small thresholds | faults | searches answered | writes that took effect | refusals by name | breaches |
|---|---|---|---|---|---|---|---|
| 11 | 5 | no | 37 | 4,900 | 3,449 | 6 | 0 |
| 12 | 5 | yes | 33 | 5,603 | 3,324 | 6 | 0 |
| 13 | 7 | yes | 44 | 6,966 | 2,790 | 8 | 0 |
| 21 | 5 | no | 49 | 5,632 | 3,867 | 6 | 0 |
| 22 | 7 | yes | 48 | 7,849 | 4,268 | 6 | 0 |
| 23 | 5 | yes | 46 | 5,468 | 3,546 | 5 | 0 |
| 24 | 6 | no | 46 | 5,382 | 3,719 | 6 | 0 |
| 31 | 5 | yes | 49 | 7,501 | 4,930 | 5 | 0 |
| 32 | 5 | no | 48 | 5,437 | 4,089 | 6 | 0 |

Seeds 31 and 32 upgraded to `8f485b7`, seeds 21 to 24 to `3c1b0c1`, and the first three to a commit an hour older than that. Between the two programs, most types that are sent or stored were
renamed or moved. Apart from version 3, the only new message is the request for a node's usage. An old node drops it, so its usage is missing until it is upgraded.

## Not shown

- The old program's own check, which ends the process when it applies the raise, has only a unit test. In every run the handshake refused it first.
- Nothing stops a later change from writing, before the version has risen, something that the old program misreads. Only these tests would notice.
