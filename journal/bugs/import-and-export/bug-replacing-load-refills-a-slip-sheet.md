# A replacing load wrote purged mail over its slip sheet

**How it showed.** An earlier export with `--replace`, or the mailbox with `--override text`, brought the purged text back with exit status 0.

**Found by** a model that tested privilege and purges.

**Cause.** The load asked about purges only for what it inserted.

**Fix.** It also asks for a replacement that changes what a message says, and names the record if its own id was purged. A new slip sheet by a load now needs `--bring-back purged`.

**Test.** `test_no_replacing_load_writes_purged_mail_over_its_slip_sheet`.
