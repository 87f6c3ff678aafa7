# One export paid for the whole collection's past

**How it showed.** After a matter of 600,000 documents was purged, the export of one document of another took a node from 150 MiB to over 770. After 60,000 upserts of one id, every export ran into its deadline.

**Found by** a model that tested the limits.

**Cause.** The route took no ids. It built a map of every id that was ever purged, with nothing reserved, and listed an id's changes once for each of its versions.

**Fix.** The route takes the leaving ids. The shards look only their families up, walk each member's history once, and reserve and pause as they go. See [the one judge](../../one-judge.md).

**Test.** `the_work_for_a_family_follows_its_own_past_and_no_other`.

The script that showed the second case asked `POST .../removed` with `{}`. It now asks `POST .../objections` with `{"ids": ["letter-0", "status-0"]}`, which includes the replaced document itself.
