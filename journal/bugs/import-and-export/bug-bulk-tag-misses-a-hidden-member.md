# A bulk tag reached a family that was to be withheld

**How it showed.** `patch --withhold-families` with a filtered key tagged the relatives of a hidden document. So did the console's Tag all, for a person who reads everything through one group and reviews through another. Without families it tagged fewer documents than she saw.

**Found by** a model that tested the clients.

**Cause.** Only exports checked that [no member can be hidden](bug-hidden-member-does-not-withhold-its-family.md). And Tag all sent its search's filter, which the node then ran under another grant than the search.

**Fix.** That check is now part of the flag, for every command, and Tag all makes it too. If the user may patch fewer documents than she reads, Tag all patches by id, so one that is out of reach refuses the whole write. For other clients, the node refuses her patch by a filter with `related`.

**Test.** `tests/test_changes_beside_hidden_documents.py`.
