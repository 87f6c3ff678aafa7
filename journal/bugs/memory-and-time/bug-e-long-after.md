# E: a long sort value in `after` took memory that was not reserved

It was found in the fix of [E8](bug-e8-search-memory.md).

**How it showed.** A sort value of 47 MB in `after` took a node of 512 MiB to 677.

**The cause.** The value is spelled in hex and copied for each round, and those copies were not reserved.

**The fix.** They are reserved, so a node without room for them says `overloaded`.

**The test.** `the_copies_of_a_long_sort_value_in_after_are_reserved`.
