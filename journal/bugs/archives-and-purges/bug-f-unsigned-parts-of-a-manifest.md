# F: `verify` accepted changes to the unsigned parts of a manifest

**How it showed.** Of 279 alterations of a manifest and a saved answer, `verify` accepted 17.

| how many | what | can it change a verdict or an answer? |
|---|---|---|
| 5 | A saved answer lost its `hits`, or a hit its `text` or `attributes` | No. That is no change to the archive, and what is left is true. |
| 5 | `metric`, `cluster_by` or `retired_at` was left out where it was null or the default | No. The signature is over the values, which are the same. |
| 2 | A run's `bytes` | No. It is [now checked](bug-f-false-length-in-a-manifest.md). |
| 4 | `shards` or `replicas` was changed or left out | No, since answers don't depend on the layout. A restore doesn't use them either. |
| 1 | `key_ends` was removed | No answer, and no verdict with a given list. But a cluster that restores the archive gives out a list that knows less, so `VERIFIED` or `NOT VERIFIED` can become `VERIFIED ONLY IF`. |

**Found by** the check of the promises (P49).

**Cause.** The seal signs neither the layout nor `key_ends`. A second signature beside it could simply be removed, and the manifest would be byte for byte one that 0.4.0 writes.

**Fix.** A *cover* signs them, and the seal says that it has one. A new field would have kept earlier programs from restoring any new archive, also in the middle of an upgrade.
So the seal says it in its time, which is signed and which no program parses: it ends in `+00:00` and not in `Z`. Both are RFC 3339 for UTC.

**Test.** `test_a_change_to_an_unsigned_part_of_a_manifest_is_not_verified` was expected to fail, and now passes. The tests' forgers now make seals that need no cover, so that each is still refused for its own reason.

**Cost.** A manifest has one more field, which earlier programs skip. Editing `shards` in a new archive now stops its restore: use `--shards`. Archives that exist gain the cover at their next backup.
[The idempotency keys](bug-f-unsigned-idempotency-keys.md) stayed unsigned until [one signature](../../signed-archives.md) replaced the cover.
