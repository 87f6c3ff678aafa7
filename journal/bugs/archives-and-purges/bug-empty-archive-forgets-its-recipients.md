# An archive without a collection forgot its recipients

**How it showed.** A new cluster's first backup named a recipient. The scheduled ones, which name none, then stored the first collection in plain.

**Found by** a model that tested the operator's tools.

**Cause.** Only a collection's manifest recorded recipients.

**Fix.** A backup of all collections records them in the root, and their digest in the log. The root's count if no manifest has any and the log agrees. Otherwise the backup is refused, so that whoever can write to the store can't choose the key. An encrypted keys' file of an earlier release causes that refusal too.

**Test.** `test_an_archive_without_a_collection_keeps_its_recipients`, `test_recipients_that_were_changed_in_the_root_are_not_used`.

**Cost.** None.
