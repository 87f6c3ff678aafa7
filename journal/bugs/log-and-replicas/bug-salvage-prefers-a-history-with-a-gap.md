# A salvage prefers a history with a gap

Seed 4400004439 of `splits-and-lost-log` showed it, alone among about a thousand of that scenario.

**What happens.** The log is lost during a second split, and a recovery is forced. Two kept replicas of the same parent then remain, one through write 245 and one through 367. The salvage makes a history of each, and both end at write 400.
The first has a gap, so it applies a late patch to a text that later writes had replaced. It ranks before the whole one, and so gives the document. The right version is only listed as a fork, and the gap is reported as damage.

**The cure.** The two had the same rank and last number, so their hash chains decided the order. A whole history now comes first in such a tie, and the seed passes.
They are probably one history, whose notes got other links when they were divided among the children. Joining them would also end the needless fork and the report of a gap, and was not tried.
