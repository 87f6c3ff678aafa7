# A later volume's list became one keyword

**How it showed.** If the first volume had one custodian in each cell, `Lay; Skilling` was stored whole, and `--withhold` missed it.

**Found by** a model that tested the clients.

**Cause.** Any cell fits a `keyword`.

**Fix.** Such a cell stops the import under `--create`, or in a column whose name suggests several, unless the column names files or `--kind` keeps it whole. Refusing it everywhere stopped imports into attributes that their users had made keywords on purpose.

**Test.** `test_a_list_in_a_later_volume_does_not_become_one_keyword`.
