# A full disk stopped revocations, and with one restart the whole cluster

**How it showed.** Another program filled one of three voters' disks, and the leader restarted. Every request then got `no_quorum`. If all the disks were filled, the root key could neither revoke a key nor drop a collection.

**Found by** a model that tested the core.

**Cause.** A recovery needs each of three voters to save its vote, and the journal had no room for one more record. `log/spare` was given up only at a start.

**Fix.** That file is 1 MiB larger. An append that finds the disk full cuts it back a little and is repeated, for as long as enough is left for a start.

Ordinary writes use that room too, and the restart then stops the cluster as before. Saving the vote apart from the entries would cure that. It changes what a fence promises, so it needs the model check first.

**Test.** `voters_whose_disks_are_filled_take_some_more_commands_and_can_still_restart` and `a_voter_restarts_beside_one_whose_disk_is_full`. `a_voter_restarts_beside_one_that_has_used_up_its_spare_room` is expected to fail.

**Cost.** 1 MiB of disk on each voter.
