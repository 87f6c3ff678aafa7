# A first message stayed out of the thread of its subject

**How it showed.** "Deal" and a "RE: Deal" without reply headers came in two imports, and got two threads. So did two custodians' copies of "Deal", and `--replace` of one mailbox split such a thread.

**Found by** two models that tested imports.

**Cause.** Subjects were compared only within one import.

**Tried.** Such threads took the name of a copy in the collection. Later replies without headers then didn't find them.

**Fix.** `import/topics.rs` searches the collection for the subject. The replies join the one thread that has replies of that subject, or else the one that has its first message. If there are several, they keep the name that the subject gives. A first message without replies joins a thread of that name.

**Test.** `test_a_first_message_that_came_alone_is_in_the_thread_of_its_subject` and the four tests after it.

**Cost.** One search for each 50 such subjects that are new to the collection, and one for each 1,000 first messages.
