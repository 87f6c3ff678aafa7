# A new cluster's backup overwrote the archive's keys and grants

**How it showed.** `restore --with-access` then succeeded, and brought nothing back.

**Found by** a model that tested the operator's tools.

**Cause.** A backup rewrote that file whenever there was one, and couldn't read an encrypted one to ask whose it was.

**Fix.** The record has a plain first line that names its cluster and position. Only a cluster that has signed or restored it replaces it.

**Test.** `test_a_cluster_replaces_only_the_keys_that_it_has_taken`.

**Cost.** A record of 0.9.0 names nobody, and counts as that of any cluster which has run 0.9.0 and follows nothing there.
