# B: A formula after a space of no width got no apostrophe

**How it showed.** The check of the promises exported a text that began with U+200B and `=`. Its cell had no apostrophe, although the guide promises one by the first visible character.
We have not seen a spreadsheet run such a cell.

**Cause.** Only blanks, control characters and the byte order mark were skipped.

**Fix.** `export` and the console also skip the soft hyphen, the spaces and joiners of no width, and the marks of direction. It costs nothing.

**Tests.** `test_no_cell_of_a_csv_is_a_formula` and `test_an_invisible_character_hides_no_formula_from_an_export`.
