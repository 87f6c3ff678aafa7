# E: the filter of a patch is weighed as a write

**How it showed.** A patch whose filter listed five million numbers was charged 20 MB, and took a node to 392 MiB before it was found invalid.

**Cause.** The estimate for writes counts strings and objects, but neither numbers nor what a `match` is parsed into.

**Fix.** Before a patch is parsed, 40 bytes are reserved for each byte of its filter. The edit is still weighed as a write.

**Test.** `the_filter_of_a_patch_is_refused_if_it_would_not_fit_in_memory`.

**Cost.** One more pass over the body. A patch with a very long filter can get `memory_full`.
