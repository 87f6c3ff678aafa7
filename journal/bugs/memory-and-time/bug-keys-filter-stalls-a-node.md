# A key's long filter stalled its node

**How it showed.** Beside 16 fetches of a document with 65,536 keywords, by a key that lists 7,000, another key's search waited 5 to 7 s.

**Found by.** A model that tested the guards and limits.

**Cause.** Each keyword was compared with each value, on an async thread and without a pause. Each clause also copied the whole list twice.

**Fix.** An attribute's keywords go into an ordered set once for each document, and all clauses look into that. Both steps can pause.

**Test.** `test_a_long_filter_is_not_compared_with_each_keyword_of_a_long_list`.

**Cost.** A filter of one value now pays for ordering a long list.
