# A separate archive is left with the wrong site

**How it showed.** A rehearsal of `promote --all` on a copy takes over the real separate archives. And after going back, a matter that is open can't be closed into the one in which the second site took it over. Both stay open.

**Found by** a model that tested the archives.

**Cause.** A copy of the archive names the same separate ones. And a promotion knows of none for a matter that is open.

**What failed.** Without the claims the rehearsal was harmless, but a site that had gone back could record no hold in the separate archive. A first site whose archive is copied to the second would not learn of a real promotion either.
To let a site replace an owner whose newest record it has seen, in an archive that nobody owns whole, broke the model's fence in five commands: a replaced site has seen that record too.

**Test.** `test_a_rehearsal_on_a_copy_of_the_archive_leaves_the_real_separate_one_alone` and `test_a_matter_is_closed_apart_again_after_going_back`, which are expected to fail.
