# B: An export produced a relative that was excluded by its id

**How it showed.** `export --families family --where '_id!=X'` exported X, and didn't stop.

**Found by** a tester of the clients.

**Cause.** The check of relatives looked only at conditions on attributes.

**Fix.** It takes `_id` too.

**Test.** `test_a_relative_that_is_excluded_by_its_id_stops_the_export`.

**Cost.** None.
