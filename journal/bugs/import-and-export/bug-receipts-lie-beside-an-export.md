# Receipts lay beside an export, or went where they did harm

**How it showed.** A test of privilege in `--filter` left a ranking's receipts beside the file, and `--receipts` left an earlier export's there. That flag also replaced any file, and if it named a folder the export failed after its texts had their names.

**Found by** a model that played a firm through a year, and a model that tested the clients.

**Cause.** `export` looked for such a test only in `--where`, and the console had a rule of its own. The flag's path was first used at the very end.

**Fix.** The node reads the whole filter for both. An export removes stale receipts, and checks all its names before it begins.

**Test.** `test_receipts_that_test_privilege_anywhere_lie_beside_no_export` and `test_an_export_changes_no_file_if_its_receipts_cannot_go_where_they_should`.
