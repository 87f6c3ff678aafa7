# C: purged content stays in a basis, and briefly in a resent part (open)

**How it shows.** A shard's basis stays as it was fitted, on a sample that may have held the purged vectors. A small
write that is sent again after the purge of its document, or a patch that the purge got refused, lies in the log of
parts for up to three minutes. No request can read either.

**What was considered.** Nothing records which vectors a basis was fitted on, and all of a node's shards share it, so
each purge would have to fit again and rewrite the whole collection. A part could be expired at once, but that expires
every write in flight, so retries beside purges would get other writes refused. Neither was built.

**Tests.** `a_purge_leaves_no_basis_that_was_fitted_on_its_vectors` and
`a_write_that_is_sent_again_after_its_purge_leaves_the_disks_at_once`, which are expected to fail.
