# C5: a patch of a deleted document was acknowledged after a restore

**How it showed.** For a second after a restore, such a patch got status 200.

**Cause.** A node trusts its own replica if no unapplied write names the id, and a restore's writes name no ids in the
log.

**Fix.** The node doesn't trust a replica that has yet to apply a restored write, and asks the shard instead.

**Test.** `test_a_deleted_document_can_not_be_patched_just_after_a_restore`.

**Cost.** None to speak of.
