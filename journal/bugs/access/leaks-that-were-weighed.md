# Leaks that were weighed and left

A model listed these from the documents. The first, the second and the fourth are staged in `tests/test_open_bugs_of_access.py`, whose tests are expected to fail. The first has no cure that keeps the scores. No cure of the other two has been run.

| leak | why it is still there |
|---|---|
| Text scores tell a key with a filter how many hidden documents hold a word. | A filter never changes a score, by design. Leaving the statistics out of receipts would not help, since the scores give them. Scopes close it between matters. |
| Without `cluster_by`, a masked hash chain confirms an exact guess at a write, for someone who has an earlier plain chain. | It can be closed without changing a score. The secret is part of the scopes' chains, so a collection without them needs a new field in the state and in seals, and a fourth key in the verifier. Writes from before that secret would stay guessable, since archives that lack it must still verify their receipts. |
| A purged document's digest confirms an exact guess at its whole content. | A salt changes the definition of the digests that archives and receipts hold. |
| A removed node keeps its certificate, and any node can forge a vote. | Nodes trust each other wholly, as SECURITY.md says. Refusing removed nodes on the peer port would narrow this, but a node that is being removed must still hand over its vote. Until it has, it can also write to the log, so refusing it only the documents would close nothing. |
| The time of a `versions` request can show that there was a hidden version. | Every search's time depends on hidden documents too, so padding this one request closes little. |
| A key can learn that some document it once saw was both hidden and deleted. | `import` needs that to keep deleted mail out. |

[What a key can infer](../../../docs/explanation/what-a-key-can-infer.md) tells users of those that concern keys.
