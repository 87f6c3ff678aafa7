# C: a large patch was refused for as long as purges went on

It was found in the fix of [C9](bug-c9-patch-races-purge.md).

**How it showed.** A patch by id of 50,000 documents was `overloaded` for as long as other documents were being purged.

**Cause.** It looked all its documents up again at each check.

**Fix.** A repeated check now asks only which ids were purged since the last.

**Test.** `a_large_patch_by_id_gets_through_beside_purges_of_other_documents`.

**Since version 5** writes to other documents cause no repeated check, so this shortcut is gone: see [conditional writes](../../conditional-writes.md).
