# A second site stopped saving its own keys

**Found by** a model that tested the archives.

**How it showed.** After the upgrade, a site that followed another's keys left its own archive's as they were, with the exit code 0. A restore let a revoked key in.

**Cause.** A record of 0.9.0 names no site, and was taken for that of any followed one.

**Cure.** It is the cluster's own if that ran before version 8, and its followers all follow other archives. Where no collection follows the archive, `--take-over` now replaces a followed site's keys too; no test shows that.

**Tests.** `test_a_second_site_goes_on_saving_its_own_keys_after_the_upgrade`

**Cost.** One more listing of the collections, until the record has been replaced.
