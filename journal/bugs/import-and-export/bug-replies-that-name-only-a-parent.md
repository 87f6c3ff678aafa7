# A reply that named only its parent began a new thread

**How it showed.** Without `References`, the third message of a thread had another `thread` than the first two.

**Found by** a model that read the documents for open bugs.

**Cause.** `In-Reply-To` was taken for the thread's first message.

**Fix.** The first pass over an import's mail follows each parent to the first message. A parent of an earlier import [is looked up](bug-copies-get-different-threads.md), and replies without any such header still have only their subject.

**Test.** `test_replies_that_name_only_their_parents_share_a_thread`.

**Cost.** The import keeps two Message-IDs in memory for each reply.
