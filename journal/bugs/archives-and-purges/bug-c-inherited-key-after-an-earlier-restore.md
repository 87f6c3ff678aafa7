# C: an honest receipt was called untrusted after an earlier archive had replaced its own

**How it showed.** A cluster restored another's archive, backed it up, dropped it, and restored an earlier archive of the same collection. For an honest receipt from between
the two archives, with the cluster's own backup, `verify` said that the key "is not a trusted one".

**Cause.** [An inherited key ends at its archive](bug-c-inherited-key-signs-later.md), and the list knows only the archive that was restored last.

**Fix.** If the receipt's snapshot is one that the restore left out, the verdict is [undecided](bug-c-honest-backup-after-a-drop.md).

**Test.** `an_honest_receipt_is_not_called_false_after_an_earlier_archive_replaced_its_own`.

**Cost.** `verify` still exits with an error there. The list from before the drop confirms the receipt.
