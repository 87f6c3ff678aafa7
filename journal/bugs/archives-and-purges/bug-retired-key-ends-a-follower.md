# A retired key's ending dropped a held follower

**Found by** a model that tested the archives.

**How it showed.** A forged drop or closing lay beside a genuine seal. `promote --all` succeeded, and the matter or its holds were gone.

**Cause.** Any known key could sign an ending, since that once only kept a restore from taking the collection unasked.

**Fix.** A key is refused if the seal itself says that it had been retired, unless it is named or in use.

**Test.** `test_a_retired_keys_ending_takes_no_hold_from_a_second_site`.

**Cost.** None. A forged ending beside a seal from before the rotation, which `--signer` trusts, has not been tried.
