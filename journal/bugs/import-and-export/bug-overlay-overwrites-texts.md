# An overlay with `--no-text` overwrote texts

**How it showed.** A table of coding had a column `Text` that only said `Y`, or a blank `Extracted Text`. With `--replace --no-text`, those cells became the texts.

**Found by** a model that tested imports and productions.

**Cause.** The flag only allowed a table to lack texts. A column with a usual name still supplied them.

**Fix.** Such an import is refused until the column is ignored or the flag is left out. Dropping the column unasked would lose the texts of a volume that is given together with an overlay.

**Test.** `test_an_overlay_without_texts_overwrites_none`.
