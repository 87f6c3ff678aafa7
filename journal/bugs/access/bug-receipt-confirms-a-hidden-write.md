# Without `cluster_by`, a receipt confirmed a guess at a hidden write

**How it showed.** A key that couldn't see privileged documents searched after one had been written. From its receipt's `chain` it found which of ten guesses at the text was right.

**Found by** a model that listed the known bugs from the documents.

**Cause.** [A mask](../../masked-chains.md) is keyed with the collection's secret, and that came only with the chains of scopes. Other collections were masked with no key.

**Fix.** From cluster version 6 on, a collection without scopes has a random `mask_key`. Its creation or restore commits that before it answers, and the leader gives older collections one just after the upgrade.
A seal carries it as empty chains of scopes. So archives need no new format, and the `verify` of 0.7.0 recognises the new receipts. No write reads the key.

An earlier try kept those empty chains in the cluster state. This one keeps only the key and the snapshot after which it applies, and so needs no rule for added attributes.

That snapshot was at first the collection's last write. A model that tested the upgrade asked for a later snapshot from before the key, and the backup of 0.7.0 could not verify that receipt.
It is now the position just before the key, or the end of a restored archive. The chains of scopes have the same flaw for backups of 0.6.0, and their `since` is signed in receipts and can't move.
That is a limit, which a new backup ends.

**Tests.** `tests/test_masks.py`. Nine tests that turn a new archive into an older one now take its secret out too. One gives the list of signers the seal's mask, and one counts another file.

**Cost.** A creation takes one more command of the log, and an archive has one more file. Such an archive can't be restored through an upgraded node until the upgrade has ended.

**What is left.** Writes from before the key stay guessable, which `test_a_receipt_confirms_no_guess_at_a_hidden_write_from_before_the_upgrade` shows. That includes any in the second or so before the leader gives the key, or before a creation has been answered.
A backup from that time must verify a new receipt of its snapshot. It has no secret, so whoever can guess all its writes can compute whatever the verifier compares.
