# A tag from a grant that had ended kept a privileged document readable

**How it showed.** A reviewer tagged a document, which was then marked. Her group was revoked, and a group for that tag then got its grant without a declared hand-over.

**Found by** the model that added hand-overs.

**Cause.** A new grant was compared only with the present ones, but patches outlast their grant.

**Fix.** The log keeps each group's last 64 filtered grants under which a write was made, and a new grant is compared with those too. Keeping the unused ones as well would have made an admin declare a hand-over for every slip. Grants that 0.9.0 ended, and those of another cluster, stay open.

**Test.** `test_a_tag_from_a_grant_that_has_ended_keeps_no_privileged_document_readable`.

**Cost.** Those grants stay in every node's memory.
