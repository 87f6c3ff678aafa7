# A: a removed node that was started again added ten entries a second to the log

**How it showed.** Snapshot numbers rose by ten a second in an idle cluster, for as long as the node ran.

**Found by** a tester of the operator's tools.

**Cause.** The node tried to register again and again, and each refusal took an entry.

**Fix.** A node that sees that it has been removed sends no registration. [The others turn it away](../access/bug-removed-node-reads-documents.md) too.

**Test.** `a_removed_node_that_starts_again_does_not_fill_the_log`.

**Cost.** None.
