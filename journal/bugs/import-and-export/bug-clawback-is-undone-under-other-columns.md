# A volume undid a clawback under other names of its columns

**Found by** a model that tested the cures of loads and exports.

**How it showed.** `import --replace --no-text` wrote a purged subject over its slip sheet if the column was `Email Subject`, `FileName` or `Title`.

**Cause.** Only six exact names counted as what a document says.

**Fix.** Names are compared by their letters, after words such as `email` and `doc`, and titles, authors, senders and recipients count too. Counting every attribute of kind `text` would have stopped the overlay of a privilege log on slip sheets.

**Tests.** `tests/test_import_clawbacks_under_other_columns.py`

**Cost.** Going back to an earlier value of those needs `--override`. A column with yet another name still counts as coding.

**Later.** A tester of the clients showed it for `Unified Title`, `Subject/Title`, `Attachment Name`, `File Path`, `Authors` and `Sent To`, which now count, and for an overlay of vectors, which now needs `--bring-back purged` for a purged id. The refusal named only `--override text`, and now names the attribute's flag too.
No list of names is complete, and a purge leaves nothing by which to tell an old value from a privilege log's. `test_a_volume_undoes_no_clawback_in_a_column_of_an_unknown_name` is expected to fail.
