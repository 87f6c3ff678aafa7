# A load file changed carriage returns unasked

**How it showed.** A value with CR LF came back with LF, and its record as different.

**Found by** a model that tested the clients.

**Cause.** The format has one mark for every line break, and the check let that pass.

**Fix.** The export stops until `--accept-changes`.

**Test.** `test_a_load_file_changes_no_carriage_return_unasked`.
