# A burst of small writes on one connection was refused

**Found by** a model that tested the core.

**How it showed.** Of 4,096 tiny writes on one HTTP/2 connection, an idle cluster refused 1,024 at once.

**Cause.** At most 2,048 writes run, and only 1,024 could wait.

**Fix.** Up to 4,096 small ones may wait. The limit for large ones stays.

**Test.** `a_connections_worth_of_small_writes_waits_and_is_not_refused`.

**Cost.** In a lasting overload, small writes wait longer before some are refused, and may hold more connections.
