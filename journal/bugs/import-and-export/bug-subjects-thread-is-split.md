# A first message stays out of the thread of its subject (open in part)

**How it shows.** "Deal" and a "RE: Deal" without reply headers come in two imports, and get two threads. So can two custodians' copies of "Deal". `--replace` of one mailbox also split such a thread.

**Found by** two models that tested imports.

**Cause.** Subjects are compared only within one import, and an import changes no earlier document.

**Fix, in part.** Under `--replace`, a first message keeps the thread that its subject gave it.

**Tried, and undone.**

1. Such threads took the name of a copy in the collection. Later replies without headers then didn't find them.
2. The collection was also searched for the subject. Replies joined the one thread that had it, and a first message joined earlier replies. But a stray "RE: Lunch" then captured every later conversation "Lunch", even with full headers. And two replies were parted if another "Lunch" came between them, since the second found two threads. Both are worse than the bug.

**Test.** `test_replacing_one_mailbox_of_two_splits_no_subjects_thread`, and `test_a_shared_subject_neither_merges_conversations_nor_parts_replies` for the second attempt. `test_a_first_message_that_came_alone_is_in_the_thread_of_its_subject` and `test_a_copy_gets_its_originals_thread_beside_a_reply_without_headers` are expected to fail.
