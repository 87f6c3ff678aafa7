# A lone voter and a foreign seed

A cluster's only voter waits if more of the other seeds are of another cluster than of its own. Its own answer no longer counts.
One seed is therefore enough to stop a node that has been given both folders of another cluster's only voter.

## How it showed

`a_drained_voter_of_an_earlier_program_vouches_for_no_foreign_lone_voter` had been deleted with the comparison of logs. But nothing in it depended on the
earlier program. Written again for clusters with ids, it failed: node 1 served the foreign log although seed 2 was running, and answered with another id.

The rule was "more seeds of another cluster than of its own", and the node counted itself. One against one was a tie, and it went on. In a cluster with
two seeds it could never be outvoted. For a log with several voters the tie does no harm, since that log needs a quorum anyway.

## Options

| rule | verdict |
|---|---|
| Any foreign seed stops any voter | One foreign disk would stop every restart of a sound cluster. |
| A tie stops any voter | Voters that are no seeds would wait although they have their quorum. |
| **The only voter doesn't count itself** | Chosen. It changes nothing for other logs. |

The cost is the mirror image. A rightful lone voter that starts beside one former voter with a foreign disk now waits, and names it, until that node is stopped
or emptied. The two cases are the same to both nodes, and waiting is the safe side.
