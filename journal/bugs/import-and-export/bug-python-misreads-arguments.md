# The Python client misread five kinds of argument

**How it showed.** `write(delete=DataFrame)` sent the column names as ids. A bound of `NaT` let every date pass, and a NumPy month stood for its first day. `as_group(g).as_user(u)` lost the group. A user's name with a line feed ended as `OutcomeUnknown`. `search_all` failed with `TooLarge`, though it promises any number.

**Found by** a model that tested the clients.

**Cause.** Each was passed on unchecked, and `search_all` had batches of one size.

**Fix.** The first four are refused before anything is sent, or in the group's case kept. `search_all` halves a batch that is too large.

**Test.** `tests/test_python_arguments.py`.

**Cost.** None.
