# Readings of a whole page made false phrases, copies of files and texts too large to store

**Found by** a model that tested the cure for [seams](bug-seams-of-readings.md).

**How it showed.** One `<sup>TM</sup>` made a phrase across a far cell with `font-size:0` whose content is visible, made three attachments of a uuencoded file, and drew "More like this" to all other such mail. A page of 12 MB with a footnote in each megabyte was refused.

**Cause.** Each reading changed and repeated the whole page, passages merged without a bound, and later steps took the readings and their gaps for text.

**Fix.** A reading differs from the page only within 500 bytes of a changed word. Of a page over a megabyte only those passages are repeated. Uuencoded files are dropped from the readings, and the console cuts a text at its first gap.

**What is left.** A reading has no headers before it, so `NOT W/n` can match its first words, and an excerpt can show a gap. Short passages had such edges in the middle of a page and also missed hits, which is worse.

**Tests.** `tests/test_import_readings_of_pages.py`.

**Cost.** Pages over a megabyte have seams again.
