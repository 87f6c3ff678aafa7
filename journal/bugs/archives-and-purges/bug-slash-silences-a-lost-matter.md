# A slash after the archive silenced a lost matter, and a drop

**How it showed.** After `close --archive /mnt/evidence/`, backups into `/mnt/evidence` didn't notice that the matter's folder had gone. A follower that was restarted with such a slash never took a drop.

**Found by** two models that tested the archives and the operator's tools.

**Cause.** Locations were compared as text.

**Fix.** Slashes and dots that make no difference are removed, also from what old logs have, and two paths to one folder are the same archive. The id can't decide this, since a copy has it too.

**Test.** `test_a_closed_matter_is_missed_under_any_spelling_of_its_archive`, `test_a_follower_takes_a_drop_under_another_spelling`.

**Cost.** None.
