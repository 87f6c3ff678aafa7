# E: A list of versions had no bound

It was found in the fix of [a mark between two deletions](../import-and-export/bug-b-mark-between-two-deletions.md).

**How it showed.** Any key that reads got every version of 1,000 ids in one answer, for which no memory was reserved.

**Cause.** Only the number of ids was limited.

**Fix.** Over 10,000 versions are `too_large`, and the commands then ask for half the ids. Hidden versions don't count, so the refusal is no probe.
The answer counts in the memory for responses, and [the lists behind it](bug-e-versions-fill-memory.md) in that for searches.

**Test.** `test_an_answer_has_a_bounded_number_of_versions_and_an_export_asks_in_parts`.

**Cost.** An export is refused if one of its documents has been written 10,000 times since its snapshot. A shard still goes through all versions of the ids.
