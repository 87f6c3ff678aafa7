# A replaced site released a hold in a separate archive

**How it showed.** The first site was emptied for the way back. Its timer was refused by the regular archive, but wrote the release of a hold into the matter's only copy.

**Found by** a model that tested the operator's tools.

**Cause.** A promotion claimed only the archive that it followed, and a backup went on to the separate one whatever the first had said.

**Fix.** A promotion takes each such matter over in its own archive, if it can reach that. A backup whose archive is another site's goes on to no other. If the separate archive was out of reach, and the replaced site then names that or a new one, nothing can tell it.

**Test.** `test_a_replaced_site_changes_neither_archive`, and the fact `Replaced` of the model.

**Cost.** A record in the separate archive for each such matter, written while the followers are promoted.
