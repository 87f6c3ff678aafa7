# A few searches silence a node

**How it showed.** Four searches for one word with 300,000 combining marks stopped a node for minutes, `/livez` included. So did two with 16,000 conditions in `statistics_of`. A document with such a word held up its replicas.

**Found by.** A model that tested the exactness of answers.

**Cause.** The third token rule looked back over all marks for each breve. Each condition of `statistics_of` was compared with each of the filter's. Both ran in validation, on an async thread.

**Fix.** The rule looks at each mark once, and the conditions' digests are in a set. A search of over 32 KiB of words and values is validated in a turn of the scheduler, and so is every report, batch and search of several collections.

**Test.** `a_word_with_many_marks_is_folded_in_one_pass`. `a_breve_stays_where_looking_back_would_keep_it` compares the two ways. The sweep has both cases, for searches, documents, reports and reruns.

**Cost.** An ordinary search is walked once more, to tell that it is short. A report changes threads once more.
