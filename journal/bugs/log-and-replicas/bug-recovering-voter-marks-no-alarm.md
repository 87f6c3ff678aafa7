# A recovering voter refused on another's alarm, and didn't record it

**How it showed.** A test of the salvage waited for the alarm in all three voters' marks, and failed whenever one voter heard of the loss before it had found it out itself.

**Cause.** A voter took up an alarm only while it ran Raft. One that was recovering merely counted the other node as a witness, and so kept no evidence if that node's disks were lost.

**Fix.** A node takes up every alarm that names its own cluster. One that has joined no cluster still takes none, since it can't tell whose it is.

**Tests.** `a_voter_that_runs_no_raft_takes_up_the_alarm_of_its_own_cluster_alone`, and that test of the salvage, which awaits all three marks again.
