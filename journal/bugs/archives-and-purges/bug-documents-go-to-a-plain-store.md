# Documents went to a remote store without TLS

**How it showed.** An `AWS_ENDPOINT` that began with `http://` was used unasked.

**Found by** a model that listed the known bugs.

**Cause.** The address was taken for consent.

**Fix.** It is refused unless its host is this machine, or `AWS_ALLOW_HTTP` is set.

**Test.** `test_documents_go_to_another_machine_without_tls_only_if_that_is_allowed`, `only_this_machine_counts_as_local`.

**Cost.** Users of such a store set the variable, for commands and nodes.
