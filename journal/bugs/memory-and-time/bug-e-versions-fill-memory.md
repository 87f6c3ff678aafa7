# E: Requests for versions took a node past its memory limit

It was found in the fix of [a mark between two deletions](../import-and-export/bug-b-mark-between-two-deletions.md).

**How it showed.** With a million versions of 1,000 ids, 90 requests at once took a node with a limit of 512 MiB to over 1,000, even though each was [refused](bug-e-countless-versions.md).

**Cause.** The shards' lists were made and decoded outside the account. Before, only an admin could ask for them.

**Fix.** A shard counts the changes and reserves their memory first, and the coordinator does so before it decodes the answers. The same load now peaks at 446 MiB.

**Test.** `test_many_requests_for_countless_versions_keep_a_node_within_its_memory_limit`.

**Cost.** Each id is looked up twice. Such a request, or the preview of a purge, can be refused as `overloaded`.
