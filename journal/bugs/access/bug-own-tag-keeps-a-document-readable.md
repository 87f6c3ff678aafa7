# A person's own tag keeps a privileged document readable

**This is open.**

**How it shows.** Ada reviews what is not privileged through one group, and reads what is tagged `hot` through another. She tags a document as `hot`, and a colleague marks it as privileged. Her search as the second group still finds it.

**Found by** a model that listed the known bugs from the documents, and confirmed on a cluster of three nodes.

**Cause.** [The rule against self-admission](../../self-admission.md) replays a document's history, and is applied only to the ids that a change names.

**Cures that were weighed.** None has been built yet.

| cure | what speaks against it |
|---|---|
| Apply the rule to fetches and to a search's hits | Counts, facets and `match` would still tell the document's words, and one such hit would fail a whole search. |
| Refuse her tag | She can join the second group later, or have two tokens. |
| Have each shard list the ids that she has admitted herself, and leave them out of every read | This is the right one. It needs an index of patches by author, and a receipt that can be rerun without naming the hidden ids. |

**Test.** `test_a_persons_own_tag_does_not_keep_a_privileged_document_readable`, which is expected to fail.
