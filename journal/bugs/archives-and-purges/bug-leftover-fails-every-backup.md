# On a store without deletion, one killed backup failed all later ones

**How it showed.** If the collection had ever had a purge, each later backup failed with "can't delete". It had replaced the manifest, but printed and noted no signer, so a restore elsewhere refused the archive.

**Found by** a model that tested the operator's tools.

**Cause.** After any purge, every leftover run was taken to hold purged content.

**Fix.** A run that ends with the last purge or later holds none, and a copy of a listed file needs no erasure. A backup that does fail there prints and notes its signer.

**Test.** `test_leftovers_without_purged_content_need_no_deletion`, and the test after it.

**Cost.** A leftover of an archive's first backup may end before the last purge and match no listed file. Its name doesn't tell when it was copied, so it still has to go.
