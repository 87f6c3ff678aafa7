# A: A node whose clock showed 1970 could not rejoin

**How it showed.** It was found by reading: such a node refuses its peers' certificates.

**Cause.** Certificates were valid from 1975.

**Fix.** New ones are valid from the first second of 1970. Those that were made earlier keep their dates, so such a cluster
still needs clocks past 1975.

**Tests.** `a_certificate_is_valid_at_the_earliest_time_that_a_clock_can_show`.

**Cost.** None.
