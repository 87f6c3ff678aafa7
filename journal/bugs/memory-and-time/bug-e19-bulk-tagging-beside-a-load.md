# E19: A key with a filter couldn't tag in bulk beside a load

**How it showed.** A patch of 300,000 documents was refused as `overloaded` for as long as another matter was being loaded.

**Cause.** The log knows a write's ids as 128 bits, so a large write overlaps every other. It is refused if any came between its
check and its commit. Each new check looked all the ids up again, which took longer than the gap between two of the load's writes.

**Fix.** A repeated check only asks whether any document that passed the filter has been hidden since the last check, which is
the question of [D2](../access/bug-d2-hidden-at-old-snapshots.md), and looks up the ids that were absent. That takes one short round, whatever
the size of the write. If something was hidden or purged, or the write patches what the filter tests, the full check runs as
before. The rule in the log has not changed. The short check waits for version 4.

**Tests.** `a_key_with_a_filter_tags_in_bulk_while_another_matter_is_loaded`, and for its safety
`a_repeated_check_misses_no_document_that_was_hidden_since_the_first`.

**Cost.** A check that finds something hidden takes one round more. It is still a race: loads that leave no gap of one round
and one commit can still make the write lose 16 times. Ending that would need the log to hold other writers back.

**Since version 5** writes to other documents cause no repeated check, so this shortcut is gone: see [conditional writes](../../conditional-writes.md).
