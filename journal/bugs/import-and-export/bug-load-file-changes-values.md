# A load file changed values unasked

**How it showed.** `Acme® glue` came back with a line break, and 0x14 as a blank. A keyword that began with a blank and a quote could be joined with the next.

**Found by** a model that read the guides and the journal for admitted limits.

**Cause.** The format has no escapes, and the writers went on regardless. The reader of lists skips blanks before a quote, and the writer didn't.

**Fix.** The command and the console stop and name the document and the attribute, unless the user accepts the change. Such a keyword gets quotes. The format has one mark for all kinds of line break, and they stay one.

**Test.** `test_a_load_file_changes_no_value_unasked`, `a_list_comes_back_as_it_was_joined`.

**Cost.** Such an export needs `--accept-changes`, or another format.
