# E: News of a leader threw away reads that were nearly done

**How it showed.** `busy_voters_replace_a_slow_leader_at_their_first_try` failed, with 501 ms where it allows 500, once a start drew one more random number.

**Cause.** The election did succeed at its first try, after 214 ms. But a node that doesn't vote reads through a voter, and hears of a new leader later than that voter does.
It then dropped its attempt, which the voter had already taken to the new leader, and queued for a voter's next read. That cost about 130 ms.

**Fix.** A request still starts again when the leader changes, but its attempts that are under way go on, and the first success counts (`consensus/src/leader_requests.rs`).
They are not repeated. We first suspected the reply that brings the news, and acted on the news only after that reply. That changed little, and was not kept.

**Test.** That test, unchanged. Over its 80 cases with six sets of seeds, in simulated time:

| the longest read of a case | mean | 450 ms or more | worst |
|---|---|---|---|
| before | 343 ms | 11 of 480 | 503 ms |
| after | 324 ms | 2 of 480 | 463 ms |

**Cost.** A call to a former leader stays open until the request ends.
