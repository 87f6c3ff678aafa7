# E: A file of parts that could not be read was deleted

It was found in the fix of [E6](bug-e6-unreadable-block.md).

**How it showed.** A fault that passed, such as a loose cable, destroyed acknowledged writes.

**Cause.** The records in an unreadable block were not in the catalog, so garbage collection deleted their file.

**Fix.** Such a file is now set aside as `.kept`, reported, and read again at each start.

**Test.** `a_file_that_could_not_be_read_at_one_start_is_still_there_at_the_next`.

**Cost.** An operator must delete it.
