# Late and resent requests

**Invariant.** A refusal is final, a resend gets its first try's answer, and a request that was held up undoes no drop, purge, hold, grant or protection that came after it.

## Attempts

1. A [refused purge or drop](../log-and-replicas/bug-a8-refusal-is-final.md) could still be carried out by a late copy. Tickets give every copy the first one's outcome.
2. A node estimated a request's age from its own stalls. That missed whatever [waited in the network](../log-and-replicas/bug-late-request-undoes-a-later-one.md), and a window of ids was the only memory of
   [purges](../log-and-replicas/bug-dated-request-undoes-a-purge.md). Now [the sender dates a request](../../late-requests.md), and the shards are asked where the window ends.
3. A resent load worked out what its first try had done. After four repairs it still wrote purged text over a redaction. Now [the voters keep the answer](../../a-loads-first-answer.md).
4. Checked writes [reserved their ids](../memory-and-time/bug-checked-write-starves.md) so that they would not starve. That let a revoked key write, and was undone. It came back once the log checked keys, with rivals waiting before they begin.

## Open

An undated request may take effect late in the first life of a name, as in any database.
