# Leaks that were weighed and left

A model listed these from the documents. The first two are staged in `tests/test_open_bugs_of_access.py`, whose tests are expected to fail.
[What a key can infer](../../../docs/explanation/what-a-key-can-infer.md) tells users of those that concern keys.

## Scores tell how many hidden documents hold a word

No cure keeps the scores, since a filter never changes one. Leaving the statistics out of receipts would not help, because the scores give them. Scopes close it between matters.

## A purged document's digest confirms an exact guess at its whole content

For stored writes there is no cure. Old receipts sign a chain that is computed from that digest, so an archive must keep it to verify them and to show that the write had no other change.
New writes could have a salt, as a new kind of change in parts, segments and archives. That has not been tried.

## Small facts about hidden versions

A key can ask whether a document that it once saw was both hidden and deleted. To withhold that would close nothing. In a trial, two documents were deleted, one of them after a mark, and the key's search of the earlier snapshot
with `skip_hidden` returned only the other. It must show the one and hide the other, or else refuse, so any correct answer tells the key more than this request does.

The time of a `versions` request may show that there was a hidden version. That was neither measured nor cured. SECURITY.md lists timing as not defended, since every search's time depends on hidden documents.
