# E11: a patch by filter is copied for every shard before memory is reserved

**How it showed.** A patch of 8 MB to 400 shards took gigabytes on a node with a limit of 512 MiB.

**Cause.** The edit is encoded in each shard's part, and nothing was reserved for that. The replicas' estimate left the edit out too.

**Fix.** The coordinator reserves the edit's size for each shard and replica before it splits a write or a restored batch. A retry that is refused still gets its first answer.
A replica reserves for a large part before it decodes it, and counts the edit.

**Tests.** `a_patch_is_refused_if_its_copies_for_the_shards_do_not_fit`, `a_patch_that_no_longer_fits_gets_its_first_answer_if_it_is_sent_again` and
`a_restored_patch_waits_for_the_memory_to_copy_it_for_the_shards`.

**Cost.** Such a patch gets `memory_full`, and an archive that holds one needs a node with that much memory to be restored to as many shards.
