# E6: One unreadable block was SIGBUS at every start

**How it showed.** A block that gave EIO, in a segment or a file of parts, killed the node at each start, so it never copied
from its peers.

**Cause.** The files were read through memory maps before anything had checked them.

**Fix.** Segments are checked with ordinary reads before they are mapped. Files of parts are never mapped, and a block that
can't be read costs only the records in it. A block that fails under a running node's map is [another bug](bug-fault-under-a-live-map.md).

**Tests.** `a_file_with_an_unreadable_block_is_never_mapped_but_replaced` and `an_unreadable_block_costs_only_the_records_in_it`.
