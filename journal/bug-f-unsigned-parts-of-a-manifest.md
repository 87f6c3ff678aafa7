# F: `verify` accepts changes to the unsigned parts of a manifest (open)

**How it showed.** Of 279 alterations of a manifest and a saved answer, `verify` accepted 17.

| how many | what | can it change a verdict or an answer? |
|---|---|---|
| 5 | A saved answer lost its `hits`, or a hit its `text` or `attributes` | No. That is no change to the archive, and what is left is true. |
| 5 | `metric`, `cluster_by` or `retired_at` was left out where it was null or the default | No. The signature is over the values, which are the same. |
| 2 | A run's `bytes` | No. It is [now checked](bug-f-false-length-in-a-manifest.md). |
| 4 | `shards` or `replicas` was changed or left out | No, since answers don't depend on the layout. But a restore without flags may make fewer replicas than the collection had. |
| 1 | `key_ends` was removed | No answer, and no verdict with a given list. But a cluster that restores the archive gives out a list that knows less, so `VERIFIED` or `NOT VERIFIED` can become `VERIFIED ONLY IF`. |

**Why it is open.** Nothing else in an archive says how many shards or replicas there were. Without `key_ends`, a manifest is byte for byte what 0.4.0 writes for the same seal, and
those must go on verifying, so no check of the archive can refuse one and pass the other. A second signature over the layout could be removed in the same way.

Only a mark within what the seal signs would stay. Programs up to 0.4.0 would refuse such a seal, so they could no longer restore a new archive, and archives that exist would gain nothing.
That change of format was not attempted. [The reference](../docs/reference/receipts.md#what-verify-covers) lists what is covered, and names the idempotency keys, which are unsigned too.

**The test.** `test_a_change_to_an_unsigned_part_of_a_manifest_is_not_verified` is expected to fail.
