# A restore by name took a damaged ending for none

**How it showed.** With one damaged byte, the matter came back without the holds that were placed after its closing, and the command succeeded.

**Found by** a second model that tested the operator's tools.

**Cause.** That path read the ending with the function that backups use to replace a damaged one.

**Fix.** It fails, unless it is given `--allow-outdated`.

**Test.** `test_a_damaged_ending_stops_a_restore_by_name`.

The script that first showed it damaged the file `ending-*`. Its rerun changes a byte of the ending within the newest record instead.
