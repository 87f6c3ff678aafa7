# Erasing a document takes time by the square of its versions

**How it showed.** Erasing 20 documents of 12,000 versions each took 49 s of CPU, and 0.8 s in 0.8.0.

**Found by.** A model that tested the log and the replicas.

**Cause.** To find where an erased version had ended, all of its id's changes were listed, once for each version. Two other places listed them once for each purge of the id.

**Fix.** `purge::end_finder` lists an id's changes once, and the other two look only at its last purge.

**Test.** `a_purged_documents_changes_are_not_listed_again_for_each_version`, and `more_purges_of_the_same_documents` in the sweep.

**Cost.** None. The same erasure takes 2.5 s of CPU, in an unoptimised build on a busy machine.
