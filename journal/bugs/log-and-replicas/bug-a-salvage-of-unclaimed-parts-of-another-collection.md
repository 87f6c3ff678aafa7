# A: Salvage passed a new collection's documents beside the unclaimed parts of a lost one

**How it showed.** A collection was made and written to in the last second before a stop, and the log was put back. A node returned after a new collection had got the number. `salvage` gave the documents
of both, and those of the new one as certain. No release had unclaimed parts.

**Cause.** [The check for parts of another collection](bug-a-salvage-of-parts-alone.md) looked only at `.kept` files.

**Fix.** An unclaimed part counts too, unless the node had recorded a position at or after the collection's making before it stored the part.

**Tests.** `a_new_collection_does_not_pass_for_a_lost_one_of_which_only_unclaimed_parts_are_left`, `documents_are_certain_beside_an_unclaimed_part_of_their_own_collection`.

**Cost.** Earlier releases recorded no such position. So while a part that one of them stored is unclaimed, a salvage may list its collection's documents as `unrelated`. It still writes them.
