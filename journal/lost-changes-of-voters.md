# A log whose changes of voters a force has undone

A node sets its log aside after a forced recovery if that log has two changes of members or more, as it already did if it had a snapshot.
Raft takes every set of members but the newest for committed, so it can't be trusted to overwrite them.
The files are kept as `log/*.abandoned`, and the node gets the forced log from the leader.

## How we knew

In a run of real nodes, a lone seed grew to three voters. Its log then went back to before that, and it was forced. When it made the other two learners again, both ended at each
start with openraft's `committed log should never be truncated`. That is a debug assertion. A release build goes on, with a set of members from the lost history as its committed one.

It needs a log that has no snapshot yet, so one of fewer than 10,000 entries. The consensus tests compact after 16 entries, which hid it.
`nodes_whose_votes_a_forced_recovery_has_undone_get_them_again` raises that setting, and failed in the same way before the change.

## Options

| option | verdict |
|---|---|
| Set aside every log of an earlier lineage | It is simpler. But a short log with at most one change is one that Raft can mend, and it then stays a copy meanwhile. |
| Cut the log where the histories part | The recovery learns only where the best log ends, so this needs a new message. |
| **Set it aside if Raft would take part of it for committed** | Chosen. It is the reason for the rule about snapshots too. |
