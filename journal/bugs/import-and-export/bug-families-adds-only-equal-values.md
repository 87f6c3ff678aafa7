# `--families` missed parents with an empty cell

**Found by** a model that tested the clients.

**How it showed.** With `ParentID`, or a `BegAttach` that is empty on the message, a production had the message without its attachments or the reverse. A term report counted 1 for 3, `patch --families` marked only the message, and `patch` and `search` passed over only part of a withheld family. Each ended with success.

**Cause.** The command line used the filter `related` alone, which joins equal values. Only a node's objections knew that a value may be an id.

**Fix.** The command lists the families that it has found, looks for parents by their ids and for children by their values, and names those inside `related` until none is new. `terms` refuses such a column, since a node makes its counts, and so does a search of several collections. `patch` no longer refuses every column that is named like a parent, which had also stopped those that worked.

**Options.** Another meaning for `related` would change the hits of old receipts, and a new filter needs a new protocol. Filling the empty cells in an import would not help stored documents, and a second import would find them different. A sample of the column would be cheaper than a listing, but would miss a rare parent.

**What is left.** The API, Python and the console still join equal values.

**Tests.** `tests/test_nested_parents.py`.

**Cost.** Up to three more searches for one hit each. If some documents lack a value and others have one, the families that are found are also listed, at 10,000 documents a page, and again for each level that adds any. `terms` lists the documents without a value. Each page's receipt has the names, so more than 50,000 are refused.
