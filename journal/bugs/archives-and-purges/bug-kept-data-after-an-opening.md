# After an opening, purges missed the quarantine, and a salvage gave purged text

**Found by** three models that tested the operator's tools and the core.

**How it showed.** Purged text stayed in `parts/*.kept`, and `erasing` never emptied. A node that was down during a closing and an opening came out of a salvage as a second collection, with purged and deleted documents.

**Cause.** Both looked a collection up by the number in the files, which an opening changes.

**Cure.** Both go by its uid. After an opening a node also asks for all the collection's purges again, since nobody could tell it those that it missed before the closing.

That left the content on such a node for as long as the matter was closed, and `erasing` didn't name it. So from version 8 on the log refuses to close a collection whose last purge has yet to reach a quarantine.
To keep the purged ids in the log instead would take room without bound. A matter that 0.9.0 closed in that state stays so until its opening.

**Tests.** `a_closing_waits_until_its_purges_have_reached_every_quarantine`, `a_purge_reaches_the_quarantine_after_an_opening`, `a_purge_that_a_node_missed_before_a_closing_reaches_its_quarantine_after_the_opening`,
`a_node_that_missed_a_closing_and_an_opening_gives_nothing_that_was_purged_since`

**Cost.** A node with quarantined files reads them once after each opening. While one is down, a matter that has had a purge since can't be closed.
