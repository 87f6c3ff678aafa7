# A commit that no log holds

A leader now tells its followers of a commit only if its own log has that entry. In Raft that is always so, but after a rollback or a force it may not be.
A leader that passed such a commit on made its followers count entries as applied that they never had.

## How it showed

Three of 1,500 seeds of `lost-log` ended at a debug assertion of openraft: a voter was told to apply up to entry 136, and its log ended at 70. Optimised builds have no such assertion, and
the two runs that probably met it spun for good. Seed 91000377 went like this:

1. All nodes stopped, and all logs and marks went back to entry 69.
2. Node 1 started Raft, and got a heartbeat that the old leader had sent just before the stop. Its log didn't match, so it refused. But openraft still noted that 136 was committed.
3. Node 1 was elected, appended entry 70, and sent heartbeats that named 136 as committed.
4. openraft compares entries by term first, so on node 2 the new entry 70 seemed to come after 136.

A real connection doesn't carry a message across a restart. But a voter that lags, hears of a commit, and is elected after a force has given that commit up, knows just as much.

## The options

| option | why not |
|---|---|
| A follower takes a commit only as far as the request vouches for its log, as in the Raft paper | It changes ordinary running: news of a commit that overtakes its entries would be forgotten until the next heartbeat. |
| Restart Raft at a fence, if it has heard of a commit that it lacks | Every lagging voter would then begin another recovery, which deposes the leader. |
| **The leader leaves out a commit that it doesn't hold** | Chosen. It changes no message of an unbroken history. A follower's own stale note does no harm, since the new leader's first request replaces it. |

## A request that outlives the rollback

That cured two of the three seeds. In 91001062 the rollback also undid the record of which terms had been used, so the new history used them again. Requests that the old leader had sent
before the stop then reached the restarted nodes, with votes that looked current, and one named a commit of the lost history. Nothing in such a request shows that it is stale.

Only the simulation has shown this, since its network delivers a message after both its sender and its receiver have been restarted. The scenario stays as it is. From version 5, each request
names the process that it is meant for, as `LeadOnce` does. Another process takes no entries, commit or snapshot from it, and answers with its own name. A sender that is still alive then asks again at once.

At first votes were bound too, and each of openraft's clients learnt the name for itself. That added three round trips to an election, and replacing a slow leader took 531 ms, which failed
`busy_voters_replace_a_slow_leader_at_their_first_try`. A stale request for a vote is only an election, which Raft allows at any time. So votes pass unbound, and their replies tell the winner the names.
