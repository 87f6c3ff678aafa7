# F: `verify` accepted a false length of a file in a manifest

**How it showed.** The check of P49 added one to a run's `bytes`, and `verify` passed. No verdict or answer depends on the field. Only `backup` read it, to see whether a file is still there.

**The cause.** A file was compared with its checksum alone.

**The fix.** Its length is compared too, wherever a run is decoded. Every release has written the true length, so old archives pass.

**The test.** `test_a_false_length_of_a_run_is_not_verified`.

**The cost.** `restore` refuses such a manifest too, until the length is corrected or a backup fetches the run again.
