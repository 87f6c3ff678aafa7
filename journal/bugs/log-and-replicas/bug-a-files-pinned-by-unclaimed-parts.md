# A: Unclaimed parts pinned their files for minutes

**How it showed.** `tideline-sim 6 --scenario shortages` failed, before any release had [such parts](bug-a-last-second-of-the-log.md). Two minutes after the last fault, a node that had restarted still had files that were mostly garbage.

**Cause.** A garbage collection moved the unclaimed parts out of only one file, and an idle node collects every few seconds. It always took the first file, so one that couldn't be read held up all others.

**Fix.** It goes on until it has moved a batch, which is a quarter of a file's size, and passes over a file that fails.

**Test.** `one_collection_frees_all_the_files_that_a_few_unclaimed_parts_pin` fails without the fix, and needs no seed.

**Cost.** After a start, writes may wait for a few syncs for each such file.
