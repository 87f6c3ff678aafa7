# Open bugs that trials of the fixes found

**Found by** a model that tested the fixes of restores, forces and the audit log, and one that tested those of imports and packages.
[Known issues](../../../README.md#known-issues) says how each shows, and names its test. No fix has been tried for these.

| bug | cause |
|---|---|
| A restore and a write silence the failure about a missing purge | The check skips live collections, and then compares only numbers. |
| A search overruns its deadline | Its answer waits for the sync of its audit line, and only the handler knows the deadline. The sync stays, since lost lines were worse. |
| `--encoding` garbles Unicode text files | The flag that the load file needs also applies to its text files. |
| Custodians' copies get different threads | A reply's thread depends on whether its parent is in the same import. |
| A purged text leaves as a search's words | After the purge, there is no text left to compare the words with. |
