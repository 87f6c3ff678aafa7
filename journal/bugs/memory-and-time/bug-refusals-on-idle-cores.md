# Searches were refused while the cores idled (partly open)

**How it showed.** On 48 machines a quarter of the searches were refused, with two thirds of the cores idle.

**Found by.** A run on separate machines.

**Cause.** Admission took a wait for company in a pass for a queue, and lowered its limit without end.

**Fix.** That wait is a part of the base wait. [The entry](../../refusals-on-idle-cores.md) has what failed. A like wait in the network is still taken for a queue.

**Test.** `a_wait_on_idle_cores_gets_no_search_refused`, `no_search_is_refused_for_a_wait_on_idle_cores`.

**Cost.** One more number in each reply.
