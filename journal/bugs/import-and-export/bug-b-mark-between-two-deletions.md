# B: An export missed a mark between two deletions

**How it showed.** A document was deleted, written again, marked and deleted again, and an export of the snapshot before all that had it.

**Cause.** The command looked for the last snapshot that had the document by halving, which assumes that it went only once.

**Fix.** Each shard already knew when every version of a document began and ended, for the preview of a purge. The route `versions` now tells that to any key
that may read the document, and the export judges each version at its last snapshot. If the key can't see one of them, the export is refused by name.
Searching every snapshot would have needed no route, but a search for each write since, tags included.

**Tests.** `test_an_export_stops_at_a_document_that_was_marked_between_two_deletions`, and for the route
`test_a_key_is_told_no_versions_of_a_document_that_is_hidden_or_purged`.

**Cost.** A new route, but no new message between nodes, so it needs no new version of the cluster. If anything has been written since its snapshot, an export makes one request for each 1,000
documents, and some searches for each write that replaced or deleted one. It no longer reads the texts twice. A node of 0.3.0 lacks the route, so such an export is refused there.
For a key with a filter or scopes the node fetches each document that was replaced, so on a busy machine an export of 25,000 such took 60 s, and 0.8 s with another key.
