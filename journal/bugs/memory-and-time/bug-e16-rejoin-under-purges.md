# E16: A node never rejoined while purges went on

**How it showed.** With a purge every three seconds, a node that had been down for five copied its shard again and again.

**Cause.** The log trimmed all writes up to a purge as soon as a majority had saved it, so each copy was out of date when it ended.

**Fix.** From version 4, a report doesn't hurry a purge while the shard has a straggler. The replicas send `TrimPurged` instead,
as soon as no straggler seems alive, or after four hours. Replaying a peer's history would have kept no purged bytes, but it
shows documents as erased by purges that the replica has yet to apply, which could change an answer.

**Test.** `a_replica_catches_up_while_purges_come_faster_than_it_can_copy`.

**Cost.** While a live node copies, purged documents stay in its peers' parts, and `erasing` names those peers. With a node
down, each purge takes one more entry of the log and half a second more to erase.
