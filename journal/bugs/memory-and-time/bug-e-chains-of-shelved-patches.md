# E: the list of signers lacks the writes of shelved patches

**How it showed.** A model test that asked for every write's hash chain got only some. The list of signers confirms old writes by those chains, so it would not
have confirmed a sound backup or receipt that ends at a patch. No release had this.

**Cause.** `View::chains` and [the shelving of patches](bug-e-rows-stay-in-memory.md) were written side by side. The first read only the chains in memory, and the second drops those of shelved patches.

**Fix.** It reads the shelves that its page touches, one at a time. A file that fails its checksum gives an error, and not a shorter list.

**Test.** `every_snapshot_of_a_long_review_keeps_its_tags_in_their_order` now compares pages of chains too.

**Cost.** The list reads the files of old patches, taking turns with backups. Both have since come to [reserve the memory for that](bug-e-shelves-read-without-room.md).
