# An added node's configuration named files of the operator's machine

**How it showed.** If the first node had a relative `archive_identity`, or a file of authorities for its identity provider, a node from `cluster add` didn't start on its host.

**Found by** a model that tested the operator's tools.

**Cause.** The settings were copied after their paths had been made absolute.

**Fix.** They are copied as they are written, and the new folder gets copies of those files.

**Test.** `an_added_node_has_all_its_files_in_its_own_folder`.

**Cost.** None.
