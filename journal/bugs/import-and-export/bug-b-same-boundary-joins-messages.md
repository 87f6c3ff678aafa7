# B: A later message with the same boundary was taken for a part of the first

It was found in the fix of [a pasted envelope](bug-b-envelope-within-a-part.md).

**How it showed.** A message was cut off within its parts, and the next had the same boundary, as some programs give every message. Both became one family, with no warning.
In a file that isn't named as a mailbox, all later messages did too.

**Cause.** The line that closed the second's parts was taken for proof that its envelope lay within the first's.

**Fix.** That line proves nothing if the boundary is declared again before it.

**Test.** `test_a_later_message_with_the_same_boundary_closes_no_parts_of_the_first`.

**Cost.** None for well-formed mail, whose parts may not use their own boundary again.
