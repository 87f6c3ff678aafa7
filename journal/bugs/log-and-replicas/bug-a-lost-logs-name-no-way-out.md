# A: A young cluster that had lost every log named no way out

**How it showed.** `test_documents_come_out_of_the_other_node_when_both_logs_are_lost` failed once. The nodes rightly served nothing, but said only that their logs were empty,
and didn't point to the runbook.

**Cause.** With no log left, only a `seen` that named a commit counted as evidence that the log had gone back. The whole test had run within a second, before one did.

**Fix.** A voter's `held` counts too, and that is written with every sync. With no log left this changes only the message.

**Test.** `a_voter_that_held_entries_shows_that_all_logs_are_lost_before_any_mark_names_a_commit`. The test that failed is unchanged.
