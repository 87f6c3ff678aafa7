# Leaks that were weighed and left

A model listed these from the documents. The first two have since been cured.
[What a key can infer](../../../docs/explanation/what-a-key-can-infer.md) tells users of those that concern keys.

## Scores tell how many hidden documents hold a word

No cure keeps the scores, since a filter never changes one. Leaving the statistics out of receipts would not help, because the scores give them. Scopes close it between matters. [A new rule of scoring](../../statistics-of-the-visible.md) has closed the rest.

## A purged document's digest confirms an exact guess at its whole content

For stored writes there is no cure. Old receipts sign a chain that is computed from that digest, so an archive must keep it to verify them and to show that the write had no other change.

A salt for new writes was built, in about 100 lines, and not kept. From cluster version 6 on, the coordinator gave each upsert 16 random bytes, which went into `content` and were erased with it.
Parts, segments' records, archives' bodies and the JSON of `history` carried them. A resend, and a salvage's comparison of two tries, went by the unsalted digest.
The guess in the test then failed. Of 148 tests of archives, restores, packages, salvages, resends and imports, five others broke. Two things stopped it:

- **It breaks every reader of new archives.** The reference says that the digests' definitions never change, and has others write verifiers from them. All five tests follow those definitions or the layout of a body.
  The `check-archive` of 0.7.0 called a sound archive "not sound". As long as `content` is the published function of the document alone, it confirms a guess.
- **The archive still confirmed the guess.** Its file of idempotency keys has half of each recent write's unsalted digest, and that picked the right one of ten texts for a purged write of one document.
  Hashing the key's name in, as patches do, would make a resend across the upgrade a conflict, unless each commit had both digests.

A whole cure thus needs a new version of archives and of the digests, and a second digest in commits.

Version 7 has that cure (`tests/test_salts.py`). Archives went to version 4, so earlier programs refuse them and call nothing unsound. `content` hashes the salt with the old digest.
A keyed write gets a fingerprint with its key's name in it. No commit has a second digest: only after a conflict does the coordinator ask again with the unsalted one, which finds a try from before the upgrade.
A salt drawn from the key's name would have made all tries alike, with no fingerprint. But a name such as `batch-17` would then confirm guesses for good.
A salvage can no longer tell an unanswered upsert of a purged id from a resend of the purged write, so it lists the id without the content, as it does for patches.

Likewise a key with a filter or scopes now gets every hash chain under the collection's secret, whatever the snapshot. An archive from before that secret can't verify such a receipt, and no design avoids it: whatever that archive can compute, a right guess at its writes can too.

## Small facts about hidden versions

A key can ask whether a document that it once saw was both hidden and deleted. To withhold that would close nothing. In a trial, two documents were deleted, one of them after a mark, and the key's search of the earlier snapshot
with `skip_hidden` returned only the other. It must show the one and hide the other, or else refuse, so any correct answer tells the key more than this request does.

The time of a `versions` request may show that there was a hidden version. That was neither measured nor cured. SECURITY.md lists timing as not defended, since every search's time depends on hidden documents.

## What `tests/test_masks.py` can still demand

That change took out the check that a backup without the secret proves a filtered key's new receipts. I looked for something in such a backup that the cluster still knows and a reviewer doesn't. The collection's uid is in its description,
and the cluster keeps no seal's signature. So the old check can't hold beside the new one. The test now demands the refusal with its cause, and that the receipt still reruns.
The old strength holds for backups of 0.8.0, which have the secret (`test_a_backup_of_the_last_release_proves_a_filtered_keys_new_receipts`).
