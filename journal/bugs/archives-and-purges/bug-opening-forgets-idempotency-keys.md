# A matter that was opened at another cluster applied a resent write again

**How it showed.** After a promotion or a restore, and an opening, a resent write replaced a later mark of privilege.

**Found by** a model that tested the operator's tools.

**Cause.** An opening sent no keys, since the cluster that had closed a matter still has them.

**Fix.** Opening takes the [one path](../../a-backup-is-taken-whole.md) of restores, which sends them.

**Test.** `test_every_path_ends_with_what_the_first_site_had`.

**Cost.** A cluster that opens its own matter within a day of the closing has those keys twice, at about 100 bytes each. Within that day a damaged file of keys stops an opening until it is given `--without-idempotency-keys`.
