# A read error under a live memory map killed the node

**How it showed.** A segment's file was cut just after a search had read it. The next search ended the process with SIGBUS, as an unreadable sector would have.

**Found by** a model that read the journal.

**Cause.** A node touches only pages that it believes to be cached, and believes so for up to a second. A page that left the cache in that time and couldn't be read again raised the signal.

**Fix.** A handler replaces the map of such a segment or part with zeros, and marks it as failed. Copies from it are then errors, and borrowed bytes fail their checksums. So the search goes to another replica, and this one is repaired. Any other SIGBUS still ends the process. That includes one in an oversized journal of the log, which is mapped only from a start until its first snapshot, and is read through before that.

**Test.** `a_page_that_fails_after_it_was_found_cached_ends_no_process`, and the case `in use` of `test_a_bad_block_is_named_and_repaired_and_no_search_fails`.

**Cost.** One more atomic load for each read of a cached range.
