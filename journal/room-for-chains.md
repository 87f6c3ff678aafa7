# Room for scopes' hash chains

A collection has room for 500,000 chains, and a write that needs more is refused with the cause. No scope is given up any more.
The scopes that 0.8.0 gave up get their chains again, from their histories.

## The problem

A scope has a chain for its documents, and one for each attribute that is patched in it. At 131,072 chains, a scope that needed another lost them all, and the write succeeded. With 5,000 matters,
patching a 26th attribute in each took the root from 2.7% of them, and a 27th from 6.2%. From then on no new scope got one either.

## Options

These were weighed on paper.

| option | why not |
|---|---|
| One chain for all of a scope's patches | The state would not grow with the attributes. But a package would show when withheld attributes were tagged, which is [why they have their own](scope-chains.md#the-digests). |
| Keep a hash of each scope's chains, and the chains in the shards | A patch would have to read its chain before it commits, so all reviewers of one matter would overtake each other. Every scoped receipt would need a round to salt them. |
| Give up only the new chain | A root must cover every patch, or a package could hide one. |
| No limit | Every node holds the chains, and a restore brings them in one body and one command. |
| **A higher limit, and a refusal** | It fits 10,000 matters with 49 patched attributes each. |

The limit is what a restore can carry. An entry took 115 bytes, so 500,000 would not fit into a body of 64 MiB in base64. Tables above the old limit are therefore stored packed: 34 bytes a chain,
and 99 for a scope whose one chain has a base. Smaller tables keep their bytes, which 0.8.0 reads.

A purge is never refused, though it may add a chain. Nor can the bases of a collection from before version 5 be. If those exceed the limit, scopes are given up as before, and the leader reports that it can't mend them.

## Mending

A scope's chains follow from its history, since that is how a package is checked, and a purge leaves the digests. Beginning all chains again would have been less code, but would have made every other scope's receipts impossible to disclose.

So the leader replays each scope that has no chains, and commits the result with its snapshot. The state notes the last write to each such scope, and refuses a result that is older. From version 8 on
it [adds the links that have come since](bugs/archives-and-purges/bug-busy-scope-is-never-mended.md) instead. Its events are held in memory meanwhile, at 80 bytes each, reserved twice over.

Coordinators of 0.8.0 left out the links of such scopes. One of their commits could arrive after the mending, and the chain would then lack a write. So from version 7 on a commit must say that it has all links.
