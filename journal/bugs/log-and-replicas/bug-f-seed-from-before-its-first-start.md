# F: A lone seed on a copy from before its first start founds a second cluster

**How it showed.** A cluster grew from one seed. While the other nodes were paused, the seed was set up again from a copy of the folder that `cluster init` had made. It answered 404
for a collection that existed, and acknowledged a write that the real cluster never had. It stopped once the others returned. With a later copy, or without `marks`, it refuses and then rejoins.

**Cause.** Such a copy still has `marks/may-found`, and its configuration names no other node.

**Fix.** We first wrote that none is possible: the files are bit for bit those of the first start, and to ask an operator would only move the permission to a command line, which a copy of the machine has too.
But a request from outside is in no copy. A lone seed now [founds only when it is asked](../../founding-with-an-id.md#the-lone-seed).

**Test.** `a_lone_seed_on_a_copy_from_before_its_first_start_founds_nothing_while_all_are_away`, and the simulation's scenario `founding`.
