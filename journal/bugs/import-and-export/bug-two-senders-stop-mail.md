# A load file with two senders in a cell closed its collection to mail

**How it showed.** `from` had become a list, which a message's one sender didn't fit.

**Found by** a model that played a firm's year.

**Cause.** An exact string was never taken for a list of one.

**Fix.** It is.

**Test.** `test_mail_goes_in_beside_a_load_file_with_two_senders_in_a_cell`.
