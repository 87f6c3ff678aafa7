# An attached memo was taken for purged mail

**Found by** a model that tested the cures of loads and exports.

**How it showed.** A text attachment that began with `From: Payroll` was set aside after the purge of another memo with that line and its length.

**Cause.** Every id of mail got a headline from its first lines, and without a date that is only a name and lengths.

**Fix.** An attachment has a headline only if it is a message: by its sender, its Message-ID, its media type or its saved headers. One without a media type needs a `Date:` line.

**Tests.** `tests/test_import_memos_are_no_mail.py`

**Cost.** None. No release has stored such a hash.
