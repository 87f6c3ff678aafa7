# D7: requests went unrecorded

**How it showed.** With a full disk, errors were answered with no line, and a change could lack its second. A hang-up and a long `Tideline-User` left no
line, padding cut the id from a fetch's line, and a loss of power could drop the lines of a change that had taken effect.

**The cause.** Only successes were withheld, nothing kept room for a second line, the line was written by code that a hang-up cancelled, the
user was checked before the record began, long paths were cut, and lines were synced a second late.

**The fix.** A request has an `AuditRecord` from the moment that its key is known, and dropping it writes a line with status 499. Any answer
without a line is withheld. `begun` is written only with room for `ended`, and is synced before the change; changes that wait together share
a sync. A path that would be cut is refused.

**The test.** Four in `tests/test_strangers_and_audit.py`, on a long user, padding, hang-ups and a full disk, and `a_change_begins_only_once_its_first_line_is_synced`.
No test cuts the power.

**The cost.** With an audit log, each change waits for one more sync. Paths are limited to 4,096 bytes.
