# `--omit bcc` left the addresses in another column

**Found by** a model that tested exports and packages.

**How it showed.** `export --all-attributes --omit bcc` had them in `bcc_as_written`.

**Cause.** `import` adds that attribute by itself, and `--omit` went by exact names.

**Fix.** It goes with the attribute that it repeats.

**Test.** `test_omitted_addresses_are_not_exported_as_they_were_written`.
