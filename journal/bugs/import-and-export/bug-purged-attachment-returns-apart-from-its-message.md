# A purged attachment came back apart from its message

**Found by** reading the code, and by a model that tested the clients.

**How it showed.** It came back under a `Family ID` in a later volume, after a resume in its family, or after a purge between two batches. A purged file from inside an attached archive came back if its first volume had only `ParentID`.

**Cause.** The node found a stored message only if the family was named after it, and followed a stored form's children one step. An import saved its offset in the middle of a family.

**Fix.** After a purge, a load searches its scope for the stored messages of the families whose message it lacks, and follows stored forms to all their descendants. No offset is saved within a family.

**What failed.** A message that was kept out, set aside or purged is not stored. We built a doubt of each row whose family's name is in neither the load nor the collection. It passed the tests of a later volume and of a bad row. But after one unrelated purge it set aside 100 of 100 innocent rows in each of three layouts, since a withheld parent and a numbered family look the same.

**Tests.** `tests/test_import_families_across_batches.py`. Two there and `test_a_purged_attachment_stays_out_of_a_later_import_than_its_message` are expected to fail.

**Cost.** After a purge, one more search for a batch with such families, and one for each level of parents below a stored form. Each lists at most 10,000 documents.
