# A salvage prefers a history with a gap

**Open.** Seed 4400004439 of `splits-and-lost-log` showed it, alone among about a thousand of that scenario. We found it too late in the release to try a cure.

**What happens.** The log is lost during a second split, and a recovery is forced. Two kept replicas of the same parent then remain, one through write 245 and one through 367. The salvage makes a history of each, and both end at write 400.
The first has a gap, so it applies a late patch to a text that later writes had replaced. It ranks before the whole one, and so gives the document. The right version is only listed as a fork, and the gap is reported as damage.

**What to try.** The two are probably one history, whose notes got other links when they were divided among the children (`salvage/generations.rs`). Failing that, a history with a gap should rank after a whole one that ends at the same write.
