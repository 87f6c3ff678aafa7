# Another column's zone moved the dates

**How it showed.** `Custodian Time Zone` beat `Time Zone`.

**Found by** a model that tested the clients.

**Cause.** The first such name in the alphabet counted.

**Fix.** The exact name counts, and others that differ are refused.

**Test.** `test_only_one_column_gives_a_record_its_zone`.
