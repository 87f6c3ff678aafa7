# E9: one large search took several times the memory limit

**How it showed.** A search of 16 MB took about 3 GiB on a node of 1 GiB, and one of 63 MiB took 2 GB before it was
refused.

**The cause.** A body's charge was capped instead of refused. Its filter was then copied for each round and each shard.

**The fix.** A body of over 32 KiB is weighed by a pass over its JSON, and that much is reserved before it is parsed. A
flat 40 times its length would have refused long lists of ids, and their receipts, that fit well. Copies of a filter
share their `in` lists, and a node's shards share one copy of a tally or a term report.

**The test.** `a_search_that_would_not_fit_in_memory_is_refused_before_it_is_parsed` and
`a_long_list_of_ids_and_its_receipt_are_taken_while_there_is_room`.

**The cost.** Such a body is read twice. A small node refuses a search, or its rerun, that it has no memory for. Nothing
that is sent or stored has changed.
