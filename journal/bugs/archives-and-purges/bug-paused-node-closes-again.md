# A paused node closed a matter after its opening

**How it showed.** A node's job waited for another backup, and the node was paused. Others closed and opened the matter. The job then closed it again.

**Found by** a model that tested the operator's tools.

**Cause.** The job's steps had no date. They couldn't keep one, since any change of the stage made a step late, even the job's own.

**Fix.** A step is late only if the collection has since gone the other way, and all steps of a job have its request's date.

**Test.** `test_a_job_that_has_waited_closes_nothing_that_was_opened_since`.

**Cost.** None.
