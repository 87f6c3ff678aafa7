# A row was taken for a header

**How it showed.** A row with the cells `id` and `text` stopped the import, even with `--rejects`.

**Found by** a model that tested import and export.

**Cause.** Two cells that spell names of columns were enough, wherever they stood.

**Fix.** The row must also have such a name in the place of its id, or another width, or most of the names. `--header-line` settles the last case.

**Test.** `test_a_row_may_spell_the_names_of_columns`.
