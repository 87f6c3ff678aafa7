# A node served another cluster that was founded from the same configuration

**How it showed.** Two clusters were founded from one folder of `cluster init`. The only voter of one got the other's `data` and `marks`, and served them.

**Found by** a model that read the documents.

**Cause.** The setup id and the certificate authority, which [vouch for the marks](../../unproven-marks.md), are drawn before any founding, and so were the same.

**Fix.** A node writes its cluster's id beside its configuration, as `cluster-id`. Nothing vouches for folders with another id, so a lone voter waits for an operator.
A configuration that is read-only, or that has not yet run this release, has no such file. The two clusters' configurations are then the same in every byte, and [no check can tell them apart](bug-machines-that-all-go-back.md).

**Test.** `test_a_node_refuses_the_folders_of_another_cluster_that_its_configuration_founded`. Its case without the file is expected to fail.
