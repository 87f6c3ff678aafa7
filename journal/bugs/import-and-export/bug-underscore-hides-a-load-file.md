# A load file or mail with an underscore was skipped unnamed

**How it showed.** A folder with `vol1.csv` and `_vol2.dat` or `_Inbox/1.eml` was imported without the latter.

**Found by** a model that tested import and export.

**Cause.** Beside a table, any other file with such a name passed for a program's notes.

**Fix.** A file whose extension shows that it has records is treated as it is without the underscore. `.txt` doesn't show that.

**Test.** `test_a_folder_loses_no_file_with_an_underscore`.

**Cost.** Such a folder is refused, so its files must be named one by one.
