# C: a restored archive moved a retired key's end for every collection

It was found in the fix for [a key that outlived its log](bug-c-key-that-outlived-its-log.md).

**How it showed.** A firm restored the other side's archive, which named the firm's stolen, retired key and had high numbers. That key then got a false name and time `VERIFIED` on
later answers of the firm's other collections. An honest archive that had been through another cluster and came home did the same.

**Cause.** Such an archive was taken for one from a lost log, and the key had one end for all collections.

**Fix.** A key always ends at its own rotation. The list adds an end in a lost log only for the collection that was restored, and takes it from [the archive](bug-c-rotations-that-a-list-lacks.md).
If the archive states none, the verdict for that collection is `VERIFIED ONLY IF`.

**Tests.** `an_archive_that_names_a_retired_key_revives_it_for_no_other_collection` and `a_key_keeps_its_end_from_one_restore_to_the_next_and_back_home`.

**Cost.** The `verify` of 0.4.0 doesn't read the new field, and refuses such a key's receipts from the lost log beyond its rotation.
