# E14: patterns on long values, and long `in` lists, outlived their deadline

**How it showed.** Searches ended on time, but their work kept the threads for minutes, and other searches got no
answer.

**The cause.** The test of one value was one step, and counted the same effort whatever its length. `in` counted none
for its values.

**The fix.** Every test and lookup counts its effort by its size. A long value is matched by `wildcards::fits`, which
reads it once and can pause after any character. The `Pacer` moved to `model` for that.

**The test.** `the_test_of_one_long_word_or_keyword_takes_many_steps`, `a_pattern_on_one_long_value_takes_many_steps`
and `a_long_list_of_distinct_values_or_ids_takes_many_steps`. `a_test_in_steps_agrees_with_one_at_once` shows that no
answer changes.

**The cost.** Wildcards and `like` pause more often. That has not been timed.

**A round of one node** had no median, so it was never hedged. After a third of its time, and at least a second, it now
sends backup requests (`a_node_that_was_asked_alone_and_is_stuck_is_overtaken_by_another_replica`). Work that really
takes so long is then done twice, as far as the retry budget allows.
