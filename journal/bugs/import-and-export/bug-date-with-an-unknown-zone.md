# Mail with the name of a zone had no date

**How it showed.** A `Date` that ends in `HKT`, `AEST` or `IST` gave no `sent`, so ranges left the message out.

**Found by** a model that read the documents for open bugs.

**Cause.** Few names of zones were known, and any other made the date absent without a word.

**Fix.** The usual names with one meaning are read. `IST` and `BST` have several, and even the day in UTC depends on the zone. So a message whose date lacks only the meaning of an abbreviation is a bad record, until `--read-as 'sent:IST=+05:30'` gives it. [Malformed headers](bug-malformed-date-is-dropped-silently.md) are another matter.

**Test.** `test_a_date_may_name_any_zone_that_has_one_meaning` and `test_mail_with_an_ambiguous_zone_loses_no_date_unasked`.

**Cost.** Such a mailbox needs the flag. None of the tutorial's 6,046 messages does.
