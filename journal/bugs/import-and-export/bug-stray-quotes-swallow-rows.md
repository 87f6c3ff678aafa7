# Two stray quotes swallowed the rows between them

**How it showed.** In a TSV without quoting, one cell began with a quote and a later one ended in it. The rows from the one to the other became one document.

**Found by** a model that tested import and export.

**Cause.** The file is also a valid quoted table, and that reading was taken unasked.

**Fix.** A quote that runs over lines which could each be a row stops the import and names `--quote`, unless the file has shown that it quotes. Commas occur in sentences too, so there at least four must fall as those of rows do.

**Test.** `test_two_stray_quotes_swallow_no_rows`.

**Cost.** A rare quoted table needs `--quote`.
