# E: a full node refuses its backup

**How it showed.** A node of 128 MiB was filled with patched documents, which were then deleted. It rested at 108 MiB, and every backup failed with `memory_full`, because 25 more were needed. No release had this.

**Cause.** Reading [saved patches](bug-e-shelves-read-without-room.md) had to fit in the limit. A file can count for three tenths of it, and documents alone may fill three quarters.

**Fix.** Such a read, for a backup or an erasure, needs only a twentieth of the limit to be free. All of it is still charged, so other work makes way.

**Test.** `a_full_node_is_backed_up_although_its_saved_patches_do_not_fit`.

**Cost.** Four such nodes were backed up, and peaked at 134 to 140 MiB meanwhile. That needed [another fix](bug-e-saved-patches-read-whole.md).
