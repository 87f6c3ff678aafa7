# D2: A key read hidden documents at an earlier snapshot

**How it showed.** The guide's key for hiding privileged documents read them all by naming the snapshot of the import.

**Cause.** Each version was judged by the attributes that it had at the snapshot, and privilege is marked later.

**Fix.** An answer may depend only on its snapshot, so the document can't be left out. The key is refused the snapshot if
that shows it a version which has since been patched out of its filter, or whose document has any later version outside it.
Deleted versions are judged as they were in the end. The verdict takes no notice of the query, the id or the scope, and is
reached before any other round begins. Searches, reports, reruns, fetches and patches by filter all ask for it. History
and seals are for admins, who have no filter. A fetch also no longer tells a key with a filter which id was purged.

Refusing every old snapshot would have been simpler, but then any tag would have ended such a key's paging. So the shards
look at just the documents that were replaced since, or patched in an attribute that the filter tests (`index/src/hidden.rs`).

**Tests.** `a_snapshot_that_shows_what_is_hidden_now_is_refused_alike_whatever_is_asked` and the others in
`crates/bin/tideline/tests/program/access/old_snapshots.rs`, and `crates/engine/index/tests/shard/hidden.rs`,
which compares the shards' part with a walk through every write.

**Cost.** Only confined keys pay, and only when they name a snapshot that is not the newest.
- One more round, to the shards whose changes the log can't rule out. Its work grows with those changes. A fetch or a patch
  also reads the log once more. The round needs those shards to have applied their newest write.
- Hiding one document ends all of that key's pagings, exports and reruns of the snapshots that showed it.
- A document that is upserted out of a key's filter or scopes and back again keeps the earlier snapshots closed to that key.
- The refusal tells that something was hidden, and by which write.
- The round is a new task, which a program from before version 4 drops. In a mixed cluster the request moves on to an upgraded
  replica, which took 0.4 s, or fails as `incomplete` after 3.4 s if a shard has none.
  Letting it through unchecked would have kept the hole open for as long as one old node is listed.
