# Mail without an extension beside a table was skipped unnamed

**How it showed.** A folder with `vol1.csv` and `_Inbox/1` was imported without the message.

**Found by** a model that tested the fix of [files with an underscore](bug-underscore-hides-a-load-file.md).

**Cause.** Only its extension could show that a hidden file had records.

**Fix.** A hidden file that begins as mail does is refused by name. Every other one that is skipped, apart from known markers and checksums, is named on standard error.

**Test.** `test_a_folder_loses_no_file_with_an_underscore` and `test_every_table_in_a_folder_is_read`.
