# Some authors were not reduced to their addresses

**How it showed.** `Bob Roe/HOU/ECT (bob@firm.com)` and `bob@firm.com (Roe, Bob)` stayed whole in `Author`, so `--withhold` missed them.

**Found by** a model that tested import and export.

**Cause.** The first looks like a folder. The second was split at its comma.

**Fix.** A column of authors holds no folders, and a comma within round brackets parts nothing.

**Test.** `test_an_author_with_a_name_is_withheld_by_his_address`.

**Cost.** None.
