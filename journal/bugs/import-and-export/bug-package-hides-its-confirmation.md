# A package did not list what its confirming receipt reveals

**How it showed.** After a rotation of signing keys, a package had the name of the admin's key and the sizes of later writes, unannounced.

**Found by** a model that tested the archives.

**Cause.** The list covered only the receipts that the user gave.

**Fix.** The list has that receipt too.

**Test.** `test_the_receipt_that_confirms_a_retired_key_is_among_what_a_package_reveals`.
