# A tag from a group's own earlier grant kept a privileged document readable

**Found by** a model that attacked the newest cures.

**How it showed.** A reviewer tagged a document, which was then marked. Her group got a filter on that tag, and she read it again.

**Cause.** A new grant was compared only with other groups' grants.

**Fix.** It is also compared with the group's own grants under which somebody wrote, the one that it replaces among them. That alone would refuse a group one matter more or fewer. So a condition with fewer values counts as the giver's own, and one with more values of an attribute that is no list hands nothing over.

**Tests.** `test_a_tag_from_a_groups_own_earlier_grant_keeps_no_privileged_document_readable`, `test_a_group_that_has_written_gets_more_or_fewer_matters_without_a_declaration`

**Cost.** A group that is meant to move on to what it has tagged names itself in `receives_from`.
