# C: a rerun had less time than its report

**How it showed.** By reading. `tideline terms` allows ten minutes, and `tideline rerun` allowed two, so a slow report could not be
rerun by the command.

**Fix.** The command allows ten minutes.

**Test.** `test_the_command_gives_a_rerun_as_long_as_a_report`.

**Cost.** None.
