# Two custodians' copies of a message got different threads

**How it showed.** One custodian had a whole thread, and another only its last reply, which named only its parent. Imported one after the other, the two copies of that reply had different values of `thread`.

**Found by** a model that tested the fix of [replies that name only a parent](bug-replies-that-name-only-a-parent.md).

**Cause.** A thread was named after the earliest message that one import could see.

**Fix.** `import/threads.rs` looks up the copies, parents and replies that the collection has, and the import's threads take their names. `--replace` disregards the documents that it writes, so it can join a thread that is in pieces.

**What is left.** Two imports that run at the same time can't see each other's mail, and give the copies different names. No rule of naming can prevent that: a thread's first message and its fourth share no header, and yet each alone would have to get the name of the whole thread. A cure would have to lock other imports out, or change documents afterwards, and [an import only inserts](../../import-only-inserts.md). Repeating one with `--replace` gives it the other's names.

**Tried, and undone.** After its last write, an import looked for copies with another thread, and patched them.

1. It gave its own copy the other's name. Two imports that both looked before either had patched swapped their names, and each split its own thread too.
2. It gave all documents of either thread the smaller name. That cured each race that we staged. But a plain import then changes other custodians' documents, which it promises not to do, and its patches can't be told from a reviewer's. It also moved a copy into another conversation with the same subject, without any race.

**Test.** `tests/test_import_threads.py`. `test_imports_that_run_at_the_same_time_give_copies_one_thread` is expected to fail.

**Cost.** One search for each 1,000 messages that go into an existing collection, and their Message-IDs in memory.
