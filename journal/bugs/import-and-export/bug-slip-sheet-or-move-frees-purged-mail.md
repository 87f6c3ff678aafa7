# A slip sheet or a move let purged mail back in

**How it showed.** After a page was written under a purged id, or after the message was purged in another scope than its first, the next import brought a copy back.

**Found by** a model that tested the clients, and by one that tested access.

**Cause.** The list of purged ids went by each id's last version.

**Fix.** [The load keeps purged mail out](../../the-load-keeps-purged-mail-out.md) by every version that any purge has erased.

**Test.** `test_no_form_of_purged_mail_returns`.

**Cost.** A purge that was taken back for one copy still keeps the others out.
