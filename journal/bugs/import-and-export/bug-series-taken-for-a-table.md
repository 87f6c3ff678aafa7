# Python took a DataFrame's column for a whole table

**How it showed.** `write(delete=frame["id"])` and `terms(frame["term"])` raised `AttributeError`.

**Found by** a model that tested the clients. No release had it.

**Cause.** The check that refuses a table where a list is meant took anything with `iloc` for a table.

**Fix.** A table has two dimensions.

**Test.** `test_a_column_of_a_frame_is_a_list`.
