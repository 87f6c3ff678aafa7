# D: a request for an unknown route went unrecorded

It was found beside [D7](bug-d7-unrecorded-requests.md).

**How it showed.** A valid key on an unknown route or method left no line.

**Cause.** Those refusals never passed the check of keys.

**Fix.** They now look for a key of their own accord.

**Test.** `test_a_request_that_no_route_takes_has_a_line_if_its_key_is_valid`.
