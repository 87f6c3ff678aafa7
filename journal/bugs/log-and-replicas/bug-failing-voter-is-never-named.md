# `go-on-without` failed, and never named the voter that it lacked

**How it showed.** After a power cut one node stayed down, and the voter with the best log had a failing disk. The cluster asked only for the first. `go-on-without` with that one failed each time, and pointed to a force.

**Found by** a model that staged [an earlier cure](../../going-on-after-a-power-cut.md#wrong-guesses) with logs on simulated time. It was not tried on real processes.

**Cause.** The voter answers each survey, and is missing only from the later rounds. Those went back to the survey, which forgot it.

**Fix.** The recovery remembers such voters, and names them beside the absent nodes. None of its decisions has changed, so the first command still fails, and the status then says whom to add.

**Test.** `a_failing_voter_is_named_once_it_has_kept_the_cluster_from_going_on_without_another_node`.

**Cost.** If that disk heals meanwhile, the voter stays in the list until the recovery ends.
