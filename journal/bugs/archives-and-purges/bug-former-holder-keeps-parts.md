# `erasing` left out a node that had given a shard away and still had its parts

**How it showed.** A replica moved, and its former holder was stopped half a minute later. A purge ended with `erasing` empty, while the text was in that node's `data/parts`.

**Found by** two models, which tested the write path and the operator's tools.

**Cause.** The node reported the shard as deleted once its folder was gone. Its parts stayed in a file that other shards kept alive. The deletion was not synced either.

**Fix.** The node knows which shards each file of parts has. It rewrites those files once the shard's parts are no longer needed, syncs the deletions, and only then reports.
From then on it refuses late parts of the shard, and their coordinator tries again with the new nodes. Moves, cancelled moves, splits and drops all end in this one report.
Every start also sweeps, which clears what earlier releases have left.

**Tests.** The first four in `replication/tests/cluster/remains.rs`.

**Cost.** One rewrite of the files that had the shard, a file at a time, and one sweep at each start.
