# NumPy's `NaT` stopped an upload

**How it showed.** It raised halfway, although the guide says that `NaT` leaves an attribute out.

**Found by** a model that tested the clients.

**Cause.** Only the `NaT` of pandas counted as missing.

**Fix.** NumPy's counts too, and so does a NaN of any width.

**Test.** `test_numpys_missing_values_are_left_out`.
