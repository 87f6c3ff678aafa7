# After a purge, an upload of numbered families sends nothing until its input ends

**Found by** a model that tested the cures of imports.

**How it showed.** None of 20,000 records of an iterator was sent before its end.

**Cause.** A record waits for the head of its family, so that a purged message keeps its attachments out. No record's id is the name of such a family.

**Fix.** None has been tried. A bound on the waiting records would let those attachments in, so the node should find the stored or purged holder by the family's attribute.

**Test.** `test_records_of_numbered_families_are_sent_before_the_iterator_ends` is expected to fail.
