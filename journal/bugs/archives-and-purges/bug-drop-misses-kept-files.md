# A drop never reached quarantined files

**How it showed.** After a forced recovery and a drop, the collection's documents stayed in `shards/*.kept` and `parts/*.kept`.

**Found by** a model that read the documents.

**Cause.** The log forgot a dropped collection's uid, so a node couldn't tell its data from that of a collection which the log had lost.

**Fix.** From cluster version 6 on the log keeps those uids, and a node deletes the kept data that has one. The uid could also be computed again for earlier drops. That was not built, since an upgrade
would then delete files that an operator may be keeping for a salvage.

**Test.** `a_drop_deletes_the_kept_data_of_its_collection_and_of_no_other`

**Cost.** 16 bytes of the cluster state for each drop. A salvage must come before the drop.
