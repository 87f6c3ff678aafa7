# A late put of the manifest ruined a closed matter

**How it showed.** On a store without conditional writes, the first try of a put arrived after the closing had ended. The manifest then named deleted files. By reading, a late put of an ending could likewise undo a hold.

**Found by** a model that tested the archives against stores, network folders and disks.

**Cause.** The manifest and the ending were replaced in place.

**Fix.** Both are in [write-once records](../../write-once-records.md). A late put makes a record with a lower number, which means nothing. Such a store needs no setting any more.

**Test.** `test_a_closed_matter_opens_after_a_fault_at_any_request`, `test_no_late_request_takes_a_hold_out_of_a_closed_matters_archive`.

**Cost.** That of the records.
