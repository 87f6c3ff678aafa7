# Masking the hash chain

The list of signers, and every receipt for a part of a collection, have the hash chain only as it is hashed with a key. The list's digests of attributes are masked in the same way.
Each value gets the best key that every archive with its write has, so no old archive, receipt or list stops verifying.

[The reference](../docs/reference/receipts.md#masks) has the definition.

## The problem

[An attack on packages](forging-packages.md) found that the list confirmed a guess at a withheld attribute's name. It had the chain too, and so did scoped receipts.
The chain before a write and after it confirm a guess at that write, such as the deletion of one id in another matter. A reviewer of one matter got a new chain with every search.

## Options

Only the last was built.

| option | why or why not |
|---|---|
| Entropy in every commit | It cures all receipts at once, but does nothing for writes from before the upgrade, nor for attributes. It also changes the definition of the chain, which restores, salvage and other people's verifiers compute. |
| A list without histories, and a second one for backups | Old backups would no longer verify with the list that the guide has always told people to hand over. Receipts would still leak. |
| A plain hash of the chain | The list had that already. One unmasked chain, or the zeros at the start, and the next write can be guessed. |
| The collection's secret for everything | Archives from before the upgrade lack it, and those are the ones that the list is there to confirm. A restore of one would also spoil later receipts of the same snapshot. |
| **The secret, or else an early chain** | Whoever has any archive can compute the chain after the first write. Whoever has only a package, or a later receipt, can't. |

I first meant to fold all listed chains into each entry, so that a guess would need the whole history. That costs a hash for every listed write and receipt, and gains only against someone who knows the first write in full.

The verifier tries each key, and the digest itself. So the list needs no version, old lists need no code of their own, and an old client that passes a list on can't drop a marker. A forger still has to find a preimage.
The list's `unchanged` said nothing that `histories` doesn't, and is no longer written.

Comparing receipts with the list directly had to go, since the two may now have different masks. Both are compared with the archive instead.

## What is left

- A receipt for a whole collection, from a key that sees all of it, keeps the plain chain. Only a whole archive verifies it, and existing verifiers read it.
- A collection without `cluster_by` has [a secret only from cluster version 6 on](bugs/access/bug-receipt-confirms-a-hidden-write.md). The masks of writes from before a secret hold only against someone who lacks every earlier plain chain, or in the list the first.
- A list that lacks old writes has only the last one to take its key from. An unmasked receipt of that snapshot unlocks it, if that is from before the upgrade.

## Receipts with a second snapshot

These were refused by `disclose`, since a package can't show why a document was left out: a move looks like a delete, and later versions are withheld. It doesn't have to.
The package withholds whatever was left out, and the verifier ignores the second snapshot. A disclosed document that is missing from the answer then fails as before.
What goes unchecked is that a reviewer saw too much, and the verdict says so.
