# A: The model excused a new lineage that nobody had forced

**How it showed.** It was found by reading. When forced recoveries were added, the model began to compare commits only within a lineage, in every scope.
A recovery that went on without its quorum begins a lineage, so the model would no longer have noticed one that did so without being forced.

**Fix.** Only the scope in which an operator forces recoveries compares within a lineage. The others compare all commits again.

The model also let only voters campaign, whereas [a leader may finish its own removal](bug-a-leader-removes-itself.md). Now the voters of the previous set may
campaign too, and `a_voter_may_restart_and_campaign_during_its_own_removal` restarts one of them.

**Cost.** More states. The program was not at fault.
