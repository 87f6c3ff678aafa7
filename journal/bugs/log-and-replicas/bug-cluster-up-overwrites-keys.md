# `cluster up` overwrote a cluster whose secrets had been put away

**How it showed.** Without `authority.key`, it took the folder for a new one, and replaced each node's configuration, keys and `setup-id`.

**Found by** a model that tested the operator's tools.

**Cause.** That one file stood for the whole cluster, and a founding replaced whatever was there.

**Fix.** The key is read only to add a node. A founding refuses a folder in which it would replace any file, or in which a node's folder has one.

**Test.** `a_cluster_opens_without_its_secrets_and_no_remains_of_one_are_written_over`, and `test_a_cluster_comes_back_without_the_key_of_its_authority`.

**Cost.** After a `cluster init` that was killed midway, its folder must be deleted.
