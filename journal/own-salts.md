# Salts that a purge erases

The salts of an upsert's fields now depend on the upsert's own salt. A collection's keys record the write from which on that is so, because receipts have signed the earlier digests.
Chains that begin at version 8 have it from the start, and older ones from their first write at that version.

## The problem

[An archive confirmed a guess](bugs/archives-and-purges/bug-trace-confirms-a-guess.md) at a purged document of a scope. The cure is one more input to a hash. The difficulty is that nodes, archives and packages must all agree, for ever, on which upserts have it.

## Options

| which upserts | verdict |
|---|---|
| All that have a salt | Those of 0.9.0 have one, and their receipts would no longer verify. |
| Those whose salt ends in a fixed pattern | It needs no state. But it takes bits from the salt, and an old salt would have the pattern by chance. |
| Those after the position at which the cluster took version 8 | A restore, an opening and a promotion bring chains from before it, and each would need its own rule. |
| **Those from the first commit that says it has used them** | Chosen. One rule covers all four, and a follower keeps its first site's keys as they are. |

A commit that was hashed the old way and arrives after that one is sent back, as one is that has missed a new attribute.

## What stays

What 0.9.0 wrote can still be guessed. Its trace is in signed chains, and making a package needs the secret, so neither can leave the archive.
