# No archive verified a follower's receipt

**How it showed.** `verify` said that the archive didn't know the receipt's key.

**Found by** a model that tested the operator's tools.

**Cause.** The first site never learns the second's keys.

**Fix.** A list of signers vouches for it, if it has that key as its own and the seal's key as one that came with the collection.

**Test.** `test_a_followers_receipt_verifies_with_its_own_list`.
