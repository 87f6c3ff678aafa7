# A: A node whose clock showed 1970 could not rejoin

**How it showed.** It was found by reading: such a node refuses its peers' certificates.

**Cause.** Certificates were valid from 1975.

**Fix.** New ones are valid from the first second of 1970. Those that were made earlier keep their dates, so a node also checks
its peers' certificates against 1975 if its clock shows less.

**Tests.** `a_certificate_is_valid_at_the_earliest_time_that_a_clock_can_show`,
`a_certificate_that_begins_in_1975_is_accepted_in_1970_but_only_for_its_node_and_authority`.

**Cost.** None.
