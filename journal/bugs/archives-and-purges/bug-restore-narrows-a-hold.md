# A restore narrowed a hold that was widened while its matter was closed

**How it showed.** A hold on a scope was released and placed on the whole collection after the closing. A restore by name gave it the old scope, and a purge erased held documents.

**Found by** a model that tested access.

**Cause.** Four functions merged holds. Two of them skipped every label that the seal had already.

**Fix.** The log takes an ending's holds in one rule, before the first document arrives. Holds from another archive are added by `add_holds`, which widens.

**Test.** `test_every_path_ends_with_what_the_first_site_had`, `test_a_hold_that_was_widened_in_another_archive_is_as_wide_after_both_are_restored`.

**Cost.** One more entry of the log for each closed matter. Restoring one needs cluster version 8.
