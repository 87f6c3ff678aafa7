# A stale record hid a later manifest of 0.9.0

**Found by** a model that tested the archives.

**How it showed.** A matter that 0.9.0 had closed after a going back didn't open. One that was copied over an older backup of itself couldn't be closed there, and the next backup put the stub over its manifest.

**Cause.** Any numbered record counted before `manifest.json`.

**Cure.** The bare manifest counts if it has replaced the stub and its seal is later. A writer deletes its claim only after it has put the stub, so a missing claim shows the first. That alone would let a damaged stub or an old copy win. On a store that deletes nothing the claim stays, and the numbered record still counts.

**Tests.** `test_a_matter_that_was_closed_after_going_back_opens_after_the_upgrade`, `test_a_closed_matter_of_0_9_is_moved_into_the_regular_archive`, `test_an_older_manifest_in_the_place_of_the_stub_does_not_count`

**Cost.** One more read, only of a folder that has both.
