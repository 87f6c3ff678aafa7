# A request keeps its date

A change without an idempotency key learns the log's position just before its first try, and never gets a newer one. A write with a key may get one, since the log
can tell whether a copy of it has taken effect, even in a dropped collection. Whatever takes a late write back leaves a record in the log, even if it changes no document.

This builds on [late requests](late-requests.md). Our own clients defeated that guard, by taking each refusal for proof that nothing had happened. A gateway that repeats a request makes that false.
The options below were weighed on paper, and none was measured.

## How a client gets a date that it can keep

| option | why not |
|---|---|
| Keep the highest position seen | A new or idle client would get an unknown outcome for a plain drop. |
| Send it dated 0 first, and take that refusal as proof | It holds for a drop. A first grant or purge succeeds at 0, so its second copy's refusal proves nothing. |
| An idempotency key for every change | It needs a new table in the log, for requests that are rare. |
| Read the position from an existing route | Only the header has it, and gateways drop headers. `whoami` doesn't read the log, and the others are audited, which a full disk stops. |
| **`GET /v1/position`** | Chosen. |

A refused change is sent once more with the *same* date in its URL, in case the header was dropped. The first version put it there at once if the node had not seen the header. That changed the path of every change behind such a gateway, and was undone.

Writes can't afford a round trip each. A refusal for a drop is ambiguous for them too, and to make it final would fail every long-lived client whose collection a colleague has made again.
The voters still have the dropped collection's keys for a day, so the node asks them before it refuses.

## A load that changes nothing

| option | why not |
|---|---|
| Write the marks as patches | A later overlay would then be doubted as undoing a patch. |
| One position for each collection, before which no write may lift a mark | The batches of one overlay run side by side, and would keep making each other late. |
| **A second window of id hashes, and that position once the window has forgotten** | Chosen. A client that is older than the window pays one resend. |

The record comes after the plan, so a late write may commit between the two. The load then plans again.

## What the test of all pairs found

It runs 14 changes against 17, each late and repeated, and takes its expected outcomes from the same changes in order. Besides the reported bugs, it found that a repeated placing revived a released hold.

## What is left

Only writes and purges name their key in the log. Any other change is checked just before it is proposed, so a node that is paused exactly then can still carry it out.
Reserving a contended write's ids, which was undone because a revoked key could then write, is now safe. It has not been built again.
