# B: An export missed a mark that was made in another scope

**How it showed.** A document was moved to another scope and marked, and then deleted or moved back. The export of its first scope had it.

**Cause.** Other scopes were searched only at the newest snapshot.

**Fix.** [Every version](bug-b-mark-between-two-deletions.md) is looked for in each scope of the key. One that the key can't find refuses the export by name.

**Tests.** The cases `moved-and-deleted` and `moved-back` of `test_an_export_stops_at_a_mark_on_any_later_version`.
The refusals held before, and are kept by `test_an_export_says_so_if_a_later_version_is_hidden_from_its_key` and
`test_an_export_says_so_if_a_document_is_hidden_from_its_key_while_it_runs`.

**Cost.** A search in each of the key's scopes for each write that ended a version outside the export's.
