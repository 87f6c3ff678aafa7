# Replacing mail restored a redacted source

**How it showed.** `RE secret advice.eml` was back in `source` after `--replace`.

**Found by** a model that tested privilege and purges.

**Cause.** `source` was always renewed, since a message's number in its mailbox changes.

**Fix.** It is renewed only if it names the same file, or nobody has written over it.

**Test.** `test_replacing_mail_keeps_a_redacted_source`.
