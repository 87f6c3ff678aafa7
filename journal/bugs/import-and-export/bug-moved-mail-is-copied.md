# `--move` copied mail without its marks

**How it showed.** The second matter got new documents without tags, and the first kept its own.

**Found by** a model that tested the clients.

**Cause.** An id of mail depends on `--set`, so there was nothing under it to move.

**Fix.** The import and the load refuse it, and the import says how to move by ids.

**Test.** `test_mail_is_moved_only_by_its_ids`.
