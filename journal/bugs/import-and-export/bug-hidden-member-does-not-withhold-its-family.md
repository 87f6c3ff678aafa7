# A reviewer's key exported the families that it was told to withhold

**How it showed.** With a key that can't see privileged documents, `--withhold-families privileged=true` withheld nothing, and exported their attachments.

**Found by** a model that was mending the console's exports.

**Cause.** A key's filter applies before `related`, so that a search tells nothing of hidden documents.

**Fix.** That has to stay. So `export` and the console refuse to withhold families if the key has a filter. A first fix let filters on metadata pass, and a model that tested it got past with `doc_type=Privileged`. A key that is only confined to scopes is accepted.

**Test.** `test_families_are_not_withheld_by_a_key_that_cannot_see_the_marked_members`.

**Cost.** Such a production needs a key that sees all documents.
