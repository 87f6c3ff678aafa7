# A search that was refused early waited past its deadline for the audit log

**How it showed.** With syncs of 3 s, a search with a deadline of 0.5 s took as long as they did, if it had a misspelt field or its key was for another collection.

**Found by** a model that tested [the fix for other searches](bug-audit-sync-overruns-a-deadline.md).

**Cause.** The deadline is in the body, and was known only once all of that had been accepted.

**Fix.** `timeout_ms` is read by itself from a body that is refused. If the key is what is refused, the body is read for it, for up to ten seconds, as any refused body is. A model that tested this fix noticed that it had waited two minutes. At first only 64 KiB were read, so a larger search still waited for the disk. To read bodies of any size let a key without access crowd out others' searches. So four at a time are read up to 1 MiB. Any other counts as having no time left, and waits only the half second that every search gets for its line.

**Test.** `test_an_early_refusal_ends_by_its_deadline_on_a_node_with_a_slow_disk` and `test_a_refused_search_does_not_wait_long_for_its_body`.
