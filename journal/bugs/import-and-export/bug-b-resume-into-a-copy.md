# B: An import resumed into another cluster that had the same ids

**How it showed.** A load of corrections stopped on a trial cluster, and was then run on the real one. It said "Imported 100 records", and 10 were in.

**Found by** a tester of the clients.

**Cause.** The progress file named one document and a snapshot, and that document only had to exist.

**Fix.** The file also saves the collection's hash chain at a snapshot that has some of the import, and a resume compares it. The document must
have the text and the attributes of its record as well. That alone decides for the files of earlier releases, and if a purge or the key keeps the
snapshot from being searched. Then a copy still passes if it has that very record at that number.

At first a key with scopes saved no chain, because its search named no scope. A tester of the fix found that.

**Test.** `test_it_does_not_resume_into_another_cluster_that_has_the_same_ids` and `test_a_key_with_scopes_saves_the_same_chain_as_any_other` in `tests/test_import_resumes_safely.py`.

**Cost.** One search in each run, and one more in a resume. The file has a new field, which earlier releases ignore.
