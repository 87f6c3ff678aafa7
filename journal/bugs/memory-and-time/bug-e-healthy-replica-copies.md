# E: A healthy replica copied its whole shard after a purge

It was found beside [E16](bug-e16-rejoin-under-purges.md).

**How it showed.** The test of E16 later caught a healthy replica that copied its whole shard.

**Cause.** It heard of a purge only together with the reports that trimmed it.

**Fix.** A holder that has yet to save the last purge is a straggler too.

**Test.** `a_replica_catches_up_while_purges_come_faster_than_it_can_copy`.

**Cost.** Its peers now keep their purged parts for about four seconds if it has just died, and for up to the four hours if
it lives but can't save.
