# F: A lone seed on a copy from before its first start founds a second cluster

**How it showed.** A cluster grew from one seed. While the other nodes were paused, the seed was set up again from a copy of the folder that `cluster init` had made. It answered 404
for a collection that existed, and acknowledged a write that the real cluster never had. It stopped once the others returned. With a later copy, or without `marks`, it refuses and then rejoins.

**Cause.** Such a copy still has `marks/may-found`, and its configuration names no other node.

**Not fixed, and no fix is possible.** Its files are bit for bit those of the seed's first start, and it hears the same silence. Whatever refuses this start refuses that one. To ask
an operator at each founding would only move the permission from a file to a command line, which a copy of the machine has too.

**Test.** `a_lone_seed_on_a_copy_from_before_its_first_start_founds_nothing_while_all_are_away` is expected to fail.
