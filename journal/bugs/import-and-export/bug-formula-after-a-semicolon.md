# A CSV export could run a formula in a spreadsheet that splits at semicolons

**How it showed.** Such a spreadsheet overlooks the quotes, so the text `a;=1+1;` gave a cell with a formula. So did a line of a text that began with a sign.

**Found by** a model that read the guides and the journal for admitted limits.

**Cause.** Only the start of a field got an apostrophe.

**Fix.** So does a formula after a semicolon, tab or line break, in the command and in the console. `import` and `verify` take them off, and `verify` also accepts the reading of 0.7.0.

**Test.** `test_a_csv_has_no_formula_at_any_separator_and_comes_back_whole`, which splits with Python's `csv` and runs no spreadsheet; `every_short_text_comes_back_from_its_guards`.

**Cost.** Other programs see more apostrophes, as before `-----Original Message`.
