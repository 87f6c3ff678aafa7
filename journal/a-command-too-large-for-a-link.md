# A command that is too large for a link

A follower that fails to fetch the log asks for pieces only. If its next command is larger than a piece, it then gets the cluster state instead.

## The problem

A command was always sent whole, and a call may take 32 s. Seed 962000069 of `splits` at `626af292` had a commit of 29 parts, whose reply of 4,297 bytes passed the scenario's limit of 4,096.
A follower asked for it 374 times. Each try made its source keep the command, so it never fell back on the state. A real follower on 1 Mbit/s did the same after a write of a million ids.

## Options

| option | verdict |
|---|---|
| Send the state whenever a command is larger than a piece | Every large write would have every follower, however fast, download the state and drop its own list of commands. |
| Send the command in pieces | A second kind of export and reply, which 0.8.0 couldn't read. |
| A longer timeout | Any limit has a link that is too slow for it. |
| **Send the state after a failed call** | Chosen. It is one field, which 0.8.0 skips. |

Two things followed. An export must be ahead of its asker, which used to go without saying. And a node that has finished one export may need the next while a slower node still reads the first, so a source keeps up to four.

## The two suspected issues

It explains neither, by reading. A stranded follower goes on polling and answering, while the node behind the proxy answered no peer, in a cluster that had only just started. And the 143 refused writes on forty machines would need
a command of over 1 MiB on a link that can't carry it in 32 s.

`a_follower_is_not_stranded_by_a_command_that_its_link_cannot_carry_in_one_call` stages the case, and `a_commit_of_many_parts_strands_no_follower` runs the seed. Both fail without the fallback.
