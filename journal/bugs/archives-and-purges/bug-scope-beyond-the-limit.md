# A scope beyond 131,072 chains could not be disclosed

**How it showed.** Its receipts had no root, so `disclose` refused them. The same befell an older scope as soon as one more attribute was patched in it.

**Found by** a model that read the guides.

**Cause.** The chains are in the cluster state, which must stay bounded.

**Fix.** A node computes such a scope's chains from its history on the shards, as a package's verifier does (`server/src/scope_roots.rs`). No format changes, and scopes that 0.7.0 left out get roots too.

Doing so for each search was tried first. On a busy machine, a search of 5 ms then took 15 ms in a scope of 1,000 documents, and 1.5 s in one of 200,000.
So the node keeps the chains of up to 4,096 scopes. Commits now carry these scopes' links too, and each node has the last 32,768 in memory (`model/src/scope_chain/spill.rs`), from which it brings the chains up to date.
It reads again if those don't reach back to the collection's hash chain that it had, so nothing that is lost there can make a root wrong.

To refuse the write would stop collections that have many scopes and disclose none. A root that is signed only for a package would let its maker choose the documents after a dispute began.

**Test.** `test_a_scope_beyond_the_limit_on_chains_has_a_root_in_its_receipts`.

**Cost.** Only beyond the limit: that reading, on each node, for a scope's first search and after a pause, a new attribute or a write to over 4,096 such chains.
A search whose deadline ends first fails as `incomplete`, where it used to be answered without a root. Each node also needs about 8 MB more.
