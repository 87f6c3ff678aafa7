# C: one seal could make all later backups unrestorable

**How it showed.** After the restore of a seal whose `through` was 2^50, every later seal of that cluster was above the
limit.

**Cause.** The limit was fixed, and a cluster's numbers go on from whatever it has restored.

**Fix.** The limit is the number of microseconds since 1970, which rises faster than any log.

**Test.** `no_seal_raises_the_numbers_so_far_that_later_backups_are_refused`.

**Cost.** Only for such a cluster, a restore depends on the node's clock not being far behind.
