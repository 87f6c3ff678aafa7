# Many commands didn't fail over

**How it showed.** `backup`, `restore`, `history`, `purge` and `rerun` failed or waited for minutes when the first of several URLs died or was paused.

**Found by** a model that tested the archives, and one that tested the clients.

**Cause.** They chose the first node that accepted a connection, and kept it.

**Fix.** Every command goes through `Failover`. It leaves a node that has answered no health check for 30 s. A change that can't be repeated goes to a node that has just answered, and moves on only while it can't have had any effect.

**Test.** tests/test_failover.py.

**Cost.** With several URLs, a health check before such a change, and one every 5 s during a long request.
