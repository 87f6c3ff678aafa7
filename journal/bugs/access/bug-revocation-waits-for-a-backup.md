# A revocation or a drop waited for the slowest collection's backup

**How it showed.** During a long backup, a revoked key went on working at the second site.

**Found by** a model that checked the promises.

**Cause.** Both were saved last, and a follower looked at them only between two passes.

**Fix.** Both commands see to them first, and then every two seconds.

**Test.** `test_a_revocation_and_a_drop_wait_for_no_backup_and_a_new_filter_does`.

**Cost.** Two small requests every two seconds.
