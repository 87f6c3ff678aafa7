# Later purges kept a full replica from being emptied

**How it showed.** One of three disks had 55 MiB free. With a purge every 40 seconds, the text of the first was still on it after ten minutes.

**Found by** a model that tested the core.

**Cause.** A replica is emptied once that has been worthwhile for a minute, which was judged by the shard's last purge. Each new one takes a few seconds to be trimmed, so it began the minute again. The peers' wait before they trim a purge for a straggler began again likewise, so with purges under five seconds apart they kept its parts too.

**Fix.** Both waits remember the purge with which they began, and judge by that one.

**Test.** `later_purges_put_off_no_emptying`

**Cost.** None.
