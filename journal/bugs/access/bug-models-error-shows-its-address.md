# A model's error page showed its host and key

**How it showed.** A key that may only read got the endpoint's host from a web server's stock page, and a key in its query from a page that writes `&amp;`.

**Found by** a model that tested the clients.

**Cause.** Only the whole URL, authority and query were taken out of a quote.

**Fix.** Only JSON is quoted, and its host, its password and each value of its query are taken out too.

**Test.** `a_quote_has_no_part_of_the_address`.

**Cost.** An error that is not JSON shows only its status.
