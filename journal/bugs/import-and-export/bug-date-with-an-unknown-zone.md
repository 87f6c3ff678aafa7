# Mail from Asia and the Pacific had no date

**How it showed.** A `Date` that ends in `HKT` or `AEST` gave no `sent`, so ranges left the message out.

**Found by** a model that read the documents for open bugs.

**Cause.** Few names of zones were known.

**Fix.** The usual names with one meaning are read. A date with any other word still gives none: `IST` and `BST` have several meanings, and even the day in UTC depends on the zone. A made-up moment would be a wrong answer that no search shows, whereas `{"not": {"exists": "sent"}}` lists these messages, as the tutorial does.

**Test.** `test_a_date_may_name_any_zone_that_has_one_meaning`.
