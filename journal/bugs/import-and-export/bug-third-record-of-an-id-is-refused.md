# With a model, `upload` refused the third record of an id

**How it showed.** It raised, and kept the second text. No release had this.

**Found by** a model that tested the fixes of the clients.

**Cause.** The load that embedded the second record looked like a colleague's change.

**Fix.** Repeated ids are embedded once, after the last batch.

**Test.** `test_the_last_of_three_records_of_an_id_is_embedded`.
