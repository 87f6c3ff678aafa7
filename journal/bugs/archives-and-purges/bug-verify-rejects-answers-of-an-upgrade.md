# `verify` rejected true answers of a half-upgraded cluster

**How it showed.** A saved answer with `attributes` or `vector_encoding` was NOT VERIFIED. No release had this.

**Found by** a model that tested the fix of receipts during an upgrade.

**Cause.** That fix took both words out of the receipt, by which `verify` forms the hits that it compares.

**Fix.** `verify` takes the encoding from the saved hit. `attributes` waits for version 5, since without the list `verify` could not notice that a mark was cut from an answer.

**Test.** `test_data_archives_and_receipts_outlast_going_back_and_the_upgrade`.
