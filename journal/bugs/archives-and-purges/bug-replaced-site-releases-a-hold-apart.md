# A replaced site released a hold in a separate archive

**How it showed.** The first site was emptied for the way back. Its timer was refused by the regular archive, but wrote the release of a hold into the matter's only copy.

**Found by** a model that tested the operator's tools.

**Cause.** A promotion claimed only the archive that it followed, and a backup went on to the separate one whatever the first had said.

**Fix.** A promotion takes each such matter over in its own archive, if it can reach that. A backup whose archive is another site's goes on to no other.

**Test.** `test_a_replaced_site_changes_neither_archive`, and the fact `Replaced` of the model.

**Cost.** A record in the separate archive for each such matter, written while the followers are promoted.

**What followed.** The promotion misses an archive that is out of reach, and one that no record names because the matter was idle. But the replaced site's log lists the matter's archives. So before it releases a hold in an only copy, it reads the others, and refuses if another site owns the closing in one.
That costs a few reads for each such release. The tests are `test_a_replaced_site_releases_no_hold_in_an_archive_that_the_promotion_could_not_reach` and `test_a_replaced_site_releases_no_hold_of_a_matter_that_was_idle_before_its_closing`.

It fails in three cases. An archive that can't be read passes, or else the loss of any would stop all releases. After an opening the copy is an ordinary backup, and a replaced site may have those. And 0.9.0 doesn't look.

A model that tested those cures found a fourth. A site that is upgraded only after its replacement has no location in its log, since 0.9.0 recorded none, and its refused backup notes none. To note an archive that has refused a backup was considered and not built: it helps only if that archive's timer happens to run before the separate one's. The test is `test_a_site_that_is_upgraded_after_its_replacement_releases_no_hold`.
