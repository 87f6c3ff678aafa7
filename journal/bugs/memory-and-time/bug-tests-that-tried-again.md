# Three tests passed by trying again

**How it showed.** Two tests of cancellation tried up to five times, and the test of slow links four times.

**Found by.** A model that read the journal.

**Cause.** The first two kept a search waiting for a paused node, which is given up after about seven seconds, so a slow machine could miss the search.
The test of slow links retried in case the log lost its leader.

**Fix.** The first two now cancel a search that takes hours, and try once. Such a search must also name its shard at its deadline. The test of slow links sends each request once.
Its retries had hidden [a real bug](bug-large-frame-holds-up-the-log.md). It has no relay. On four real nodes with relays, each large request and answer also got through at the first try, at most 1.5 s later.

**Test.** `a_stuck_search_ends_by_its_deadline_by_cancellation_or_by_a_hang_up`, `a_search_is_cancelled_only_by_the_key_that_sent_it` and `test_a_large_frame_gets_through_a_slow_link`.

**Cost.** The first takes ten seconds longer.
