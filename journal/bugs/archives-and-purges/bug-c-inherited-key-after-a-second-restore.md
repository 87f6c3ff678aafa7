# C: a second restore let an inherited key sign for writes after the first

It was found in the fix for [an inherited key](bug-c-inherited-key-signs-later.md).

**How it showed.** A firm restored the other side's archive, wrote to the collection, and later restored its own backup of it. The other side's key then got a false name and time
`VERIFIED` on answers about the firm's writes.

**Cause.** All keys of an archive ended with that archive, also those which it had only inherited.

**Fix.** An archive [carries each key's end](bug-c-rotations-that-a-list-lacks.md), with the last write and the hash chain at which the collection left that key's cluster.

**Test.** `a_second_restore_lets_an_inherited_key_sign_for_no_write_after_the_first`.

**Cost.** With an archive from 0.4.0 or earlier, the verdict is `VERIFIED ONLY IF`, for honest receipts of such keys too.
