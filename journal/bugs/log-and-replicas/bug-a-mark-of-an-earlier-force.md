# A: The mark of an earlier force let a shard serve without acknowledged writes

**How it showed.** It was found in an attack on [the rebuild](bug-a-replica-ahead-of-its-log.md), before any release had that. After a force the cluster took more writes, and then its log went back
without a force. The shard was rebuilt, and served without those writes, where it should have refused.

**Cause.** Nothing took the mark `forced` away when the log went back again. It stayed on kept files, which were then used if the replica itself was gone. It could also stay on a serving
replica: release 0.4.0 removes only the mark `unexplained`, and a crash could come between the two marks. A missing `followed` counted as a force too, if there had ever been one.

**Fix.** A start that finds a log which doesn't continue its data takes `forced` off all folders, unless `followed` shows that the lineage has risen. A replica that becomes unexplained loses any such mark first.

**Tests.** `a_mark_that_an_earlier_force_left_on_a_serving_replica_gives_up_no_write` and `files_that_were_kept_at_an_earlier_force_do_not_stand_in_for_later_ones` fail without the fix.

**Cost.** Files of a node whose `followed` is damaged at the force are only good for a salvage.
