# B: An export missed a mark if the document was hidden for a moment

It was found in the fix of [an id's hidden past](../access/bug-d-versions-of-a-hidden-past.md).

**How it showed.** A document was marked and replaced. It was hidden from the export's key just while the versions were listed, and shown again. The export took it for unchanged.

**Cause.** The node lists nothing of a hidden document, and the export looked for those at another snapshot than the list's.

**Fix.** The command and the console look at the snapshot of each list.

**Tests.** `test_an_export_says_so_if_a_document_is_hidden_just_while_its_versions_are_listed` and `test_nothing_is_exported_if_a_document_is_hidden_just_while_its_versions_are_listed`.

**Cost.** The command makes that search for each 1,000 documents, and not for each 10,000.
