# A person's own tag kept a privileged document readable

**How it showed.** Ada reviews what is not privileged through one group, and reads what is tagged `hot` through another. She tagged a document as `hot`, and a colleague marked it as privileged. Her search as the second group still found it.

**Found by** a model that listed the known bugs from the documents, and confirmed on a cluster of three nodes.

**Cause.** [The rule against self-admission](../../self-admission.md) was applied only to the ids that a change names.

**Fix.** Before a person's read, each shard lists her *self-kept* documents, and the read leaves them out. `model/src/self_admission/reading.rs` defines them. A shard finds her patches by its segments' authors, keeps the documents that one filter shows and another hides, and replays only their histories. The receipt's request excludes the ids of its own scope, so reruns and `verify` are unchanged.

| other cure | why not |
|---|---|
| Leave out all that is self-admitted | Whoever does both levels of review would silently lack her own documents, say in a privilege log. So would someone who has moved from the first level to the second. |
| Judge only fetches and hits | Counts, facets and `match` would still tell the document's words. |
| Refuse her tag | She can join the second group later, or have two tokens. |
| State the rule in the receipt, and not the ids | No digest covers a write's author, so `verify` could not check it. |

**Test.** `tests/test_own_tags.py`.

**Cost.** One more round for each read of a person, from cluster version 6 on. It is skipped unless some group may patch an attribute of her filter, and has a test that this filter lacks. Its work grows with the shard's patches. Her receipts name the ids, which she has seen before.
