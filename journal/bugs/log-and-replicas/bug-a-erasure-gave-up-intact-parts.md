# A: One failed sync during an erasure deleted intact unclaimed parts

**How it showed.** It was found in an attack on [an earlier fix](bug-a-unreadable-unclaimed-part.md), before any release had that. A sweep failed to sync the file to which it moved
some unclaimed parts. The next sweep deleted them, although the disk worked again. One bad block likewise cost all unclaimed parts of its file. Each may be the last copy of an acknowledged write.

**Cause.** All unclaimed parts of a file gave way after any failure to move it.

**Fix.** They all give way only if the disk or the quota is full. After another failure each is read again, and only those that fail are given up.

**Test.** `an_erasure_gives_up_no_intact_unclaimed_part_while_there_is_room` fails without the fix.

**Cost.** An erasure waits for as long as the disk has room and yet fails every write.
