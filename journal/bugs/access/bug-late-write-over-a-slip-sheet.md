# A late write uncovered a redacted privileged text

**How it showed.** An upsert waited in a paused node. Its document was marked, and then replaced by an unmarked slip sheet. The upsert succeeded.

**Found by** a model that checked a record of clients' requests.

**Cause.** The guard looked only at the last version.

**Fix.** An upsert is judged against every version since its date. A patch can't bring a text back, so it still meets only the last.

**Test.** `test_a_change_that_comes_late_or_twice_undoes_no_other`.

**Cost.** A shard reads the attributes of those versions, if the id has changed since the date.
