# C: a retired key signed for a collection that came after its retirement

**How it showed.** A firm retired a key, and then restored a younger cluster's archive. The key got a false name and time `VERIFIED` on answers at that archive's snapshots.

**Cause.** Those snapshots have another log's numbers, which were below that of the rotation.

**Fix.** The list names the collections that came after a key's retirement without naming it, and the verdict for them is `VERIFIED ONLY IF`. It is no refusal, because the key may have signed
for a dropped collection of that name.

**Test.** `a_key_is_not_taken_to_be_in_use_for_a_collection_that_came_after_its_retirement`.

**Cost.** The list grows by 70 bytes for each such key and collection.
