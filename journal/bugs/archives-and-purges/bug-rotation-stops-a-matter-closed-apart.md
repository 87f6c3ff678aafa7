# After a rotation, one matter that was closed apart stopped restores and promotions

**How it showed.** The regular archive had all its writes, under a retired key. A whole restore failed, and `promote --all` promoted nothing.

**Found by** a model that tested the operator's tools.

**Cause.** An ending vouched only for the very backup that the matter was closed into, and any record that could not be taken ended a promotion.

**Fix.** It also vouches for a seal of which the log confirms every field, since a hash chain alone would let a stolen key add signers or scopes' chains. Logging each finished backup instead would have cost an entry for each, and missed those of 0.9.0. A promotion names a closed matter that it can't take, and goes on.

**Test.** `test_a_rotation_leaves_the_regular_copy_of_a_matter_that_is_closed_apart_trusted`, `a_stolen_key_can_add_nothing_to_a_seal_that_the_log_confirms`, `test_a_closed_matter_that_cannot_be_trusted_keeps_no_open_one_from_its_promotion`.

**Cost.** The log can't confirm that backup's file of idempotency keys. Nor can it confirm scopes' chains that have changed without a write, as by a new attribute, so such a copy still needs `--signer`.
