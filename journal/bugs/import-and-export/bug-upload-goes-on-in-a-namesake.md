# An upload went on in a new collection of the same name

**How it showed.** After a drop and a creation between two batches, `upload` and `import` reported every record as in, with the earlier ones gone.

**Found by** a model that tested the clients.

**Cause.** Each batch has a newer date than the last, and nothing else named the collection.

**Fix.** Each batch names the collection's uid in a header. Since a gateway may drop that, the client also compares the uid at the end.

**Test.** `test_an_upload_keeps_to_its_collection`.

**Cost.** One more request for each upload.
