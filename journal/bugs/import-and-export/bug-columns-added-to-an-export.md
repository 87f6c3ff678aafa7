# What was added to an export was read as if it had been exported

**How it showed.** A new column `Privileged` made a second attribute, and `privileged` stayed unset. A new column of paths was stored as the texts. Ids that a spreadsheet had rounded became one document.

**Found by** a model that tested clients and connectors.

**Cause.** A file that began as an export skipped the matching of names, the search for paths and the check of ids, even if it had been edited.

**Fix.** A column that is no attribute by its exact name is matched as in any table. Rounded ids are looked for unless the file is known to be unedited. So are paths, which are refused in a CSV file with nothing beside it.

**Test.** `test_a_column_of_marks_may_be_added_anywhere` and the two tests after it.

**Cost.** An edited export whose texts mostly look like paths needs `--texts inline`.
