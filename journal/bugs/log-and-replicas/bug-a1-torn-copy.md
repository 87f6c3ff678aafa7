# A1: One loss of power destroyed acknowledged writes

**How it showed.** After a drop or a purge, a node copies the parts that it still needs to a new file. A power cut left that
file at its full length with pages of zeros. At the next start the collection was `corrupt_data` for good.

**Cause.** The start checked only headers, and the later record of a part won. Garbage collection then deleted the file with
the intact one. No test saw it, because the simulated disk only ever lost the end of a file.

**Fix.** A second record of a part replaces the first only if it matches its hash, read past the page cache. The simulated
disk now keeps any length, and zeroes any of the unsynced sectors.

**Test.** `a_torn_copy_of_a_part_never_takes_the_place_of_the_intact_one`.

**Cost.** A start reads the parts that it has twice, which are few.
