# A: A resumed copy blamed its peer for zeros on its own disk

It was found beside [A1](bug-a1-torn-copy.md).

**How it showed.** Once the simulated disk zeroed unsynced sectors, a half-copied segment with such zeros made the resumed
copy blame its peer and turn to another.

**Fix.** It is now fetched again from the same one.

**Test.** `a_half_copy_with_zeros_is_fetched_again_without_blaming_the_peer`.
