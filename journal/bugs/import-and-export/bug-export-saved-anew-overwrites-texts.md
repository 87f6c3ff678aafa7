# An export that was saved anew overwrote texts

**How it showed.** With `--replace`, a text that was empty or `Yes` became the value of the attribute `full_text`. Of the documents `b` and `b `, one got the other's text. Paths that were appended to a CSV export were stored as its texts.

**Found by** a model that tested the newest fixes.

**Cause.** Since eccc8f93 such a file is read as any table, where a second column may supply a text and the tidied id comes first. That commit also stopped looking for paths in a CSV export with nothing beside it.

**Fix.** A file that is known to be an export has one column of texts. If both readings of an id have a document, the exported one is taken. A lone CSV export whose texts are mostly paths is refused until `--texts` decides.

**Test.** `test_an_export_that_was_only_saved_anew_overwrites_no_text` and `test_paths_in_a_lone_csv_export_are_refused_until_a_flag_decides`.

**Still open.** Without its ranks and `--cells`, an export is taken for a user's own table, so `full_text` still supplies texts. In the column `text`, a bare file name that isn't its row's id stays a text, since an exported text may be `notes.txt`. Both tests have such a case, which is expected to fail.
