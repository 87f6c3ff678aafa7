# Idempotency keys took a voter that didn't lead past its memory limit

**How it showed.** Beside a leader of 1 GiB, 460,000 small writes took a voter with a limit of 32 MiB to 86 MiB, and to 198 while it made a Raft snapshot. No write was refused.

**Found by.** A model that read the journal. It was then staged on three real nodes.

**Cause.** Only the leader weighed its keys. It didn't count the room for a snapshot either, which copies the newest hour's keys and held all of them encoded three times.

**Fix.** Every voter weighs its keys twice a second, and its polls tell the leader if they have filled it. That is also so if they take a sixteenth of its limit and the process has no room for twice as much.
The leader then refuses writes with that node's name. A snapshot makes one copy fewer. A voter of 64 MiB now stopped the same load at 127,000 writes, with a peak of 61 MiB.

**Test.** `the_leader_takes_no_keys_while_they_have_filled_another_voter`.

**Cost.** The smallest voter bounds the cluster's writes in a day. A voter that is down holds nothing back, and must take all the keys when it returns.
