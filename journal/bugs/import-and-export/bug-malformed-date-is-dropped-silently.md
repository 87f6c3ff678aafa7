# Mail with a malformed date silently got none

**How it showed.** 80 of the tutorial's 6,046 messages had no `sent`, so ranges of dates missed them. The import said nothing of it.

**Found by** a model that tested the fix of [unknown zones](bug-date-with-an-unknown-zone.md).

**Cause.** A header that was not understood counted as no header.

**Fix.** The two common faults have one meaning, and are read. `+-0500` is a negative offset after a fixed plus, and the year `0102` is RFC 5322's `102` with padding. A header that has no single reading, such as 31 February or `03/04/2001`, still gives no date. The import names each such message with its header, attached ones too, and counts them in its summary.

**Not done.** As bad records, the few that are left would stop an ordinary corpus or hide their words from searches. A `Received` header's time is no substitute: in that corpus the servers of one message disagree by 15 hours.

**Test.** `test_mail_with_a_malformed_date_gets_one_or_is_named`, the test after it, and `test_a_date_is_right_or_absent`.

**Cost.** A repeated import names mail that now gets a date as different, until it is run with `--replace`.
