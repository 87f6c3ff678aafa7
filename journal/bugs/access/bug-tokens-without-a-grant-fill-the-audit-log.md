# Tokens without a grant could fill the audit log

**How it showed.** Each refused request of a person without a grant added a line. A node whose audit log is full refuses everyone.

**Found by** a model that listed the known bugs from the documents.

**Cause.** Such lines had no limit.

**Fix.** In an hour a node writes at most 100 for one person, and for all together 2,000, or one for each MiB of room. So their share shrinks with the room. `tideline_errors_total` counts the rest.

**Test.** `test_a_person_without_a_grant_cannot_fill_the_audit_log`, `many_people_together_get_fewer_lines_as_the_room_shrinks`

**Cost.** Refusals beyond the quota have no line.
