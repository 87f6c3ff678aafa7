# A bulk load kept its own user's small writes waiting

**How it showed.** On 33 machines, beside a load with the same key, 342 of 8,000 small writes to another collection had no answer in 10 s, and about 200 were refused.

**Found by.** A run on separate machines.

**Cause.** Small and large writes shared one limit, of which a write of 10 MB took ten times the whole. One user's writes wait in order.

**Fix.** Small writes have a queue and a count of their own.

**Test.** `a_users_small_writes_wait_for_none_of_its_large_ones`.

**Cost.** Both kinds may fill the limit at once, so up to twice as much runs beside searches that wait.
