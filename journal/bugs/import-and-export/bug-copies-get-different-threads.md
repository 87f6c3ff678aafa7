# Two custodians' copies of a message got different threads

**How it showed.** One custodian had a whole thread, and another only its last reply, which named only its parent. Imported one after the other, the two copies of that reply had different values of `thread`.

**Found by** a model that tested the fix of [replies that name only a parent](bug-replies-that-name-only-a-parent.md).

**Cause.** A thread was named after the earliest message that one import could see.

**Fix.** `import/threads.rs` looks up the copies, parents and replies that the collection has, and the import's threads take their names. `--replace` disregards the documents that it writes, so it can join a thread that is in pieces. Two imports that run at the same time can't see each other's mail; repeating one with `--replace` gives it the other's names.

**Tried.** Threads that rest on a subject were renamed too. Later replies without headers then didn't find them, so that was undone. A first message that came alone stays apart from such a thread, until it is imported again with `--replace`.

**Test.** `tests/test_import_threads.py`. `test_a_first_message_that_came_alone_is_in_the_thread_of_its_subject` is expected to fail.

**Cost.** One search for each 1,000 messages that go into an existing collection, and their Message-IDs in memory.
