# A hung disk took its node past the memory limit

**How it showed.** One disk was frozen while small writes went through the other nodes. Its node passed a limit of 256 MiB after about two minutes.

**Found by** a model that tested the core.

**Cause.** Parts that wait for the disk were limited, but commit notes were not. Each call kept its notes long after its coordinator had given up, and the runs grew ever longer.

**Fix.** Only a limited size of notes waits for the disk. Further calls wait for their turn, and are dropped once their coordinators' time is up. Refusing them at once could have made a committed write end as `outcome_unknown` in a mere burst.

**Test.** `notes_do_not_pile_up_behind_a_disk_that_hangs`

**Cost.** None.
