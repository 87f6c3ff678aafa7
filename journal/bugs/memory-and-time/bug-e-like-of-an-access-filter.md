# E: the `like` of an access filter could not pause

It was found beside [E14](bug-e14-long-steps.md).

**Cause.** It ran in one piece for statistics and for the checks of a write, and on an async thread for a single document.

**Fix.** All of them now run in steps.

**Test.** `the_like_of_an_access_filter_stops_at_the_deadline_on_the_shards` and
`the_like_of_an_access_filter_gives_way_to_other_tasks_while_it_tests_a_write`.
