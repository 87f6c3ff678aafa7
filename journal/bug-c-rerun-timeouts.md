# C: a rerun had less time than its report, or twice its own

**How it showed.** By reading. `tideline terms` allows ten minutes, and `tideline rerun` allowed two, so a slow report could not be
rerun by the command. After a purge a rerun searches a second time, and that attempt got the whole `timeout_ms` again.

**Fix.** The command allows ten minutes. The second attempt gets only the time that the first has left.

**Test.** `test_the_command_gives_a_rerun_as_long_as_a_report`. The second half has no test: it needs a first attempt that is
slow and then meets the purge, and we found no way to stage that without depending on the clock.

**Cost.** None.
