# A term list lost its area codes

**How it showed.** `(713) 555-0100` ran as `555-0100`, and `* price` as `price`.

**Found by** a model that tested import and export.

**Cause.** Any number in brackets was taken for the list's own, and so was a `*`.

**Fix.** A number is the list's only if it belongs to a count from 1, or stands before a word with a full stop or a neighbour's next number. Any other line is in doubt, and so is a `*`, or a spreadsheet's quotes around `1,000 AND SHARES`.

**Test.** `a_line_that_could_be_read_in_two_ways_is_refused` and `a_numbered_list_keeps_its_area_codes`.

**Cost.** A list with `*` for its bullets is refused until they are taken off.
