# A: Voters that were far behind took good logs for foreign ones

This was a bug in [the comparison of logs](bug-a-a-foreign-disk-before-the-name.md), and was never released.

**How it showed.** Below version 4, with no foreign disk, a cluster waited until it was forced, and said that some disks didn't fit:

- Two of five voters went down in turn, far apart in the log, and then the power failed.
- Three voters lost their votes while they were down, and came back with a power cut.
- One of three came back on an old disk, beside one that had been away for longer.

**Cause.** A log was unproven to every voter that was too far behind to share an entry with it. Those that were far ahead of it said nothing, and former voters counted like present ones.

**Fix.** A log owes no proof if one that counts is at least as good, since it then becomes no target. It owes none to former voters if most of its own vouch for it.

**Tests.** The first three of `consensus/tests/cluster/laggards.rs`.

**Cost.** Below version 4, the disks of most voters of another cluster, put in at once, are no longer outvoted by voters that their log doesn't name, unless those can show a contradiction.

**What is left.** Beside running voters of an earlier program, a node refuses its own log if that has none of the nodes' latest starts, and an uncommitted end that reaches past the first of them.
Such a log has nothing that the others lack.
