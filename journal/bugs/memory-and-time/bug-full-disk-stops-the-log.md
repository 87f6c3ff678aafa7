# A full disk stopped revocations, and with one restart the whole cluster

**How it showed.** Another program filled one of three voters' disks, and the leader restarted. Every request then got `no_quorum`. If all the disks were filled, the root key could neither revoke a key nor drop a collection.

**Found by** a model that tested the core.

**Cause.** A recovery needs each of three voters to save its vote, and the journal had no room for one more record. `log/spare` was given up only at a start.

**Fix.** That file is 1 MiB larger. An append that finds the disk full cuts it back a little and is repeated, for as long as enough is left for a start.

Ordinary writes use that room too. So a voter whose journal can't be written grants a reservation or a fence by renaming the empty file `log/promised.R.F`, which needs no room.
Raft can't be told, since it would take a saved vote to mean that the entries before it are saved too. Instead no message of an earlier era leaves the node, and Raft gets the fence once there is room.
The answer says that the voter can't vote. It counts only if the others are a majority and have the best log, because a fence deposes the leader, and with it the reads.

At first Raft's refusals of the earlier era were held back too. A model that tested this fix fenced only the full voter, and the old leader then never stepped down. A request that arrives after Raft has the fence is now answered.
The exhaustive models have no failing disks. To them this is an ordinary fence, after which replies are lost.

To refuse entries early, and keep the last of the spare room for votes, was the other choice. A program that keeps filling the disk takes whatever room is freed, and a start gives all of it up.

**Test.** In `tight_disks.rs`: `voters_whose_disks_are_filled_take_some_more_commands_and_can_still_restart`, `a_voter_restarts_beside_one_that_has_used_up_its_spare_room` and the three after it.
Also `a_fence_that_is_granted_on_a_full_disk_voids_an_acknowledgement_and_outlasts_a_crash`.

**Cost.** 1 MiB of disk on each voter. The rename needs cluster version 6. A recovery still waits for a full voter that alone has the newest entry, or whose file system refuses even the rename.
