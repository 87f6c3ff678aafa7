# A load was refused for a document with many long lists of recipients

**Found by** the project's CI.

**How it showed.** A load over a document with 250 versions of 30,000 recipients was `too_large`.

**Cause.** To keep a redacted recipient out in any order, the summary of earlier versions had just been given a digest for each recipient.

**Fix.** Only lists of up to 100 count word by word. A longer one counts as a whole, in any order and case.

**Test.** `test_a_documents_earlier_versions_are_not_all_read_into_memory`.

**Cost.** A recipient who was redacted from a longer list can come back in a list that differs otherwise too.
