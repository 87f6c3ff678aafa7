# A chat's line passed for a list of recipients

**How it showed.** `SELL 5000@31.25 BEFORE THE ANNOUNCEMENT` never reached the model.

**Found by** a model that tested the clients.

**Cause.** A line of capitalized words with an @ or a semicolon was taken for the rest of the header above it.

**Fix.** It is only if that header's line ends in a comma or a semicolon.

**Test.** `words_between_headers_stay`.

**Cost.** Recipients on a line that was wrapped inside a name are embedded.
