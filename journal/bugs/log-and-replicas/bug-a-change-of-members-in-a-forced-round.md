# A: A change of members during a forced round could begin a needless lineage

**How it showed.** It never did in a run. A round's answers can be three seconds apart. If the voters answered, then changed their members, and another node answered after it had marked that change,
a forced recovery took the change for lost. It began a new lineage, which ends every running node.

**Found by** reading.

**Cause.** `has_gone_back` leaves out the commits that the round under way reports, for this very reason, but not its changes of members. A recovery without force just asks again.

**Fix.** A forced recovery asks again too, once for each such change. It remembers the change (`Recovery::changed`), so one that is really lost begins a lineage even if its witness is then silent.

**Test.** `a_change_of_members_between_two_answers_of_a_forced_round_begins_no_lineage`, on reports that are made by hand.

**Cost.** One more round in that case.
