# Memory and overload

**Invariant.** Whatever is large is reserved before it is taken, and what doesn't fit is refused at once and by name. No request can end a node.

## Attempts

1. [Reservations](../../exhaustion.md) covered the known large steps. Then each new structure was found to take memory unreserved, from [deletes](../memory-and-time/bug-e1-deletes-fill-memory.md) to
   [a key's filter](../memory-and-time/bug-copies-of-a-keys-filter.md).
2. Work that can't be refused was as large as its write or file. It is now [done in bounded pieces](../../work-in-bounded-pieces.md), and a test compares the reservations with a counting allocator.
3. Admission has been [pooled](../../overload.md), [a queue at the door](../../the-door.md), [a part of one scheduler](../../one-scheduler.md), and [a limit with shedding](../../admission.md).
   A later entry has [the present limit](../../slow-searches-set-the-limit.md).

## Open

[The known issues](../../../README.md#stops-and-refusals) name the refusals near the highest rate, and a fast flood of connections. Memory is still shared out as fractions of a limit, and not as fixed slots.
