# A: A kept part could be left without a copy

**How it showed.** A node copies the kept parts that the log names, so that an operator may delete the kept files. If the power failed
during that copy, or a read failed once, it never made the copy. Deleting the files before the next checkpoint then lost this node's
copy of an acknowledged write.

**Cause.** A torn record may have its header, and so passed for the copy. It was checked only against records in other ordinary files. A
part that couldn't be read was skipped, and the work counted as done.

**Fix.** A start reads each copy of a kept part from the device, and forgets those that are torn. A failed read is tried again at the next garbage collection.

**Tests.** `a_kept_part_whose_copy_was_torn_is_copied_again`, `a_kept_part_that_could_not_be_read_is_copied_once_it_can`.

**Cost.** A start reads those copies once more.
