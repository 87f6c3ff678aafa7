# Words in forms and in other markup were lost unmarked

**How it showed.** The fields of an HTML form were dropped. Enriched text, XML, and HTML or mail that was attached as plain text were indexed undecoded.

**Found by** a model that tested the clients.

**Cause.** Every `text/*` but two counted as plain.

**Fix.** Fields follow the text, a file named `.html` is read as such, and the others are marked.

**Test.** `test_words_within_markup_are_found_or_marked`.
