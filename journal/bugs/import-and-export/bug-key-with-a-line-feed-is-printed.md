# A key with a line feed was printed in an error

**How it showed.** `Client(key=open(...).read())` retried for two minutes, and raised `OutcomeUnknown` with the key in its message.

**Found by** a model that tested the clients.

**Cause.** httpx refused the header, and that was taken for a lost answer.

**Fix.** Blanks around a key are dropped, and any other bad key is refused at once, unquoted.

**Test.** `test_a_key_may_have_its_files_line_feed_and_a_bad_one_is_not_printed`.

**Cost.** None.
