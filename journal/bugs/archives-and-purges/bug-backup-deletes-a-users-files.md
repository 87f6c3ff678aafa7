# A backup deleted the user's own files

**How it showed.** The first `backup cases --archive evidence` deleted `evidence/cases/production-001.jsonl.zst`, and said nothing.

**Found by** a model that tested the archives.

**Cause.** A file counted as a backup's leftover by its suffix or its prefix alone.

**Fix.** A name must have exactly the form that backups give, with its 16 hex digits of a digest (`archive/src/names.rs`). The same rule says whether a folder has lost its manifest.
The other commands were then checked. `--receipt` of `search`, `explain` and `terms`, and `--out` of `migrate`, replaced any file, even the command's own input. They now replace only an empty file or an earlier output of their kind.

**Test.** `tests/test_own_files.py`, and `test_nodes_on_separate_machines_are_migrated_in_three_steps_and_one_may_come_late`.

**Cost.** A script that saves a receipt over some other file must delete that first.
