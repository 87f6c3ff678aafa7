# Tags on several lines became one tag

**How it showed.** By reading: a spreadsheet's cell with `hot` and `privileged` on two lines was one keyword, which `--withhold` would miss.

**Found by** a model that tested the clients.

**Cause.** Only the list's separator parted a cell.

**Fix.** In a column of tags, a line break does too.

**Test.** `a_line_break_parts_tags`.
