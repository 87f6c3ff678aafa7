# A spreadsheet's term with a comma ran as a phrase

**How it showed.** `bribe and 10,000`, saved as CSV, had no hits, and the command succeeded. `fraud*,2` ran as `"fraud* 2"`.

**Found by** a model that tested the clients. It also read that `tideline terms` takes a list's numbers off twice, once in the command and once in the node.

**Cause.** A spreadsheet quotes every cell that has a comma. Those quotes were only doubted around a capital operator, whatever the syntax. A wildcard counted as a digit, also at a word's end.

**Fix.** The parser now decides: a quoted line with a comma is refused if it parses as something else without its quotes. If it doesn't parse so, as `bribe and $10,000` doesn't, it is refused if it looks like an expression; a model that tested the fix found that gap. A comma beside a word is a separator. A list whose terms would change in a second reading is refused.

**Test.** `quotes_that_a_spreadsheet_may_have_added_make_no_phrase` and `a_line_that_could_be_read_in_two_ways_is_refused`.

**Cost.** In a dtSearch list, a line such as `"Smith, Jones and Co"` needs parentheses.
