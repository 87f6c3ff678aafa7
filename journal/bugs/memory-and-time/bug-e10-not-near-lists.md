# E10: nested `PRE/n` under `NOT W/n` took over 640 MiB

**How it showed.** One `match` of 365 bytes took a nearly empty node past its limit.

**The cause.** Each level of nesting kept a list of 24 bytes for every occurrence in the batch, and a batch is at least
one whole document. Nothing was reserved.

**The fix.** The last reader of a list takes it over and frees it, so a chain keeps two lists. Deeper expressions get
smaller batches, and all lists and sets of places are reserved. The same search now takes 20 MiB, or 75 in one text of 8
MB.

**The test.** `not_near_reserves_its_lists_and_keeps_few_of_them_along_a_chain`.

**The cost.** A nested `NOT W/n` opens its words' lists more often.
