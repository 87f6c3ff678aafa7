# A package was refused once its matter had a new document

**Found by** a model that tested the clients.

**How it showed.** After an export and the next volume, `disclose` said that it couldn't tell whether documents had been marked. Release 0.9.0 made that package.

**Cause.** The packer kept no note of a document that came after all receipts. So it counted as shown, and the node's doubt about it stayed.

**Fix.** Such a document is noted as hidden, without a record.

**Test.** `test_a_package_is_made_after_a_later_volume` and `test_a_package_is_made_after_a_later_import`.

**Cost.** None.
