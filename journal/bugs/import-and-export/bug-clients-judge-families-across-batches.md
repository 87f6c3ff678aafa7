# A family in two batches lost a redaction, or got a purged attachment back

**Found by** a model that tested the cures of loads and exports.

**How it showed.** Once a new row was kept out as purged mail, `import --replace` and `upload` dropped the rest of its family in the next batch, also the redaction of a stored member. And a purged attachment came back if its message had gone in with an earlier batch, under a `Family ID` that is no document's id.

**Cause.** The clients had a rule of their own for such families, which was not the node's. It didn't ask whether an id is new, and knew only the messages that had been kept out.

**Fix.** That rule is gone. Before a batch continues a family, the client makes a dry run of those members beside the attributes of the earlier messages and parents, and leaves out what the node names. Repeating those rows in the real load would have written and counted them twice.

**Tests.** `tests/test_import_replaces_stored_members.py`, `tests/test_import_families_across_batches.py`

**Cost.** One more request for such a batch. After a purge, `upload` remembers the family and Message-ID of each row. A purge between the dry run and its load doesn't count for those members, and a resumed import doesn't know the rows before its offset.
