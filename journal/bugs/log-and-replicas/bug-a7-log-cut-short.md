# A7: A log that had lost its end passed for a torn write

**How it showed.** A single node whose journal had lost its last block became ready without acknowledged writes and a legal
hold.

**Cause.** A short or zeroed tail looks the same whether it was one unsynced frame or many synced ones.

**Fix.** The file `held` says where the log ended after its last sync. A lone voter whose log ends earlier answers
`corrupt_data`, changes nothing, and goes on only if it is forced.

**Tests.** `a_lone_voter_whose_log_has_lost_its_end_says_so_until_it_is_forced`.

**Cost.** One more small write and sync after each sync of the log. On a busy machine the median small write to three nodes took 9.9 ms instead of 9.8, but a slow disk will show it. A copy of a running node's folder may need force, if `held` was
copied after the journal.
