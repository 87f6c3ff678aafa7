# A: A file named after a replica kept a node from registering after a force

**How it showed.** It was found by reading, before any release had the mark `forced`. If an operator had left a file such as `shards/12-3.tar`, a start after a forced recovery tried to make
a mark in it. A real disk refuses that, so the node would not have been ready until the file was gone.

**Cause.** Every name that began with a shard's and a dot was taken for a replica that had been set aside.

**Fix.** Such a name must also end in `.kept`.

**Test.** `a_file_that_an_operator_has_named_after_a_replica_is_not_taken_for_its_folder` fails without the fix.

**Cost.** A folder that an operator has renamed is no source for a rebuild.
