# An export that was saved anew overwrote texts

**How it showed.** With `--replace`, a text that was empty or `Yes` became the value of the attribute `full_text`. Of the documents `b` and `b `, one got the other's text. Paths that were appended to a CSV export were stored as its texts.

**Found by** a model that tested the newest fixes.

**Cause.** Since eccc8f93 such a file is read as any table, where a second column may supply a text and the tidied id comes first. That commit also stopped looking for paths in a CSV export with nothing beside it.

**Fix.** A file that is known to be an export has one column of texts. If both readings of an id have a document, the exported one is taken.

An export without its ranks looks like a user's own table, so each row's document decides. If that has the row's text and its `full_text`, both stay. If it has a `full_text` and either cell has changed, or if it has the text `Yes` and the row has gained a `full_text`, `--replace` is refused until `--cells edited` or `--cells own` decides. The same goes for a changed cell with an apostrophe that may be a guard against formulas, which had been stored with it.

A lone CSV export whose texts mostly look like paths is refused until `--texts` decides. At first a bare file name passed for a text unless it was its row's id. That guess is gone.

**Test.** `test_an_export_that_was_only_saved_anew_overwrites_no_text` and the six tests after it.

**Cost.** A lone export whose texts really are file names needs `--texts inline`. A replacing import makes one more dry run for each 1,000 rows with such apostrophes. A row without a document overwrites nothing, and is still read as in any table.
