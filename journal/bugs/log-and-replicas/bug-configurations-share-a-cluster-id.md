# Two lone nodes with their configurations in one folder shared `cluster-id`

**How it showed.** The second node took its own folders for another cluster's, and waited for an operator.

**Found by** a model that tested the fixes of founding.

**Cause.** The record had one name, whatever the configuration was called.

**Fix.** A configuration that isn't named `node.toml` gives its name to the record, as in `first.toml.cluster-id`.

**Test.** `test_lone_nodes_of_two_clusters_may_have_their_configurations_in_one_folder`.

**Cost.** A configuration that is renamed has no record until its node has joined again.
