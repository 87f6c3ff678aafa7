# A restore changed a pattern's answer at an old snapshot

**How it showed.** Another cluster's matter appeared in old snapshots, since its writes keep their numbers. A restored cluster answered without the matters that it had not restored.

**Found by** a model that tested the exactness of answers, and by one that tested the operator's tools.

**Cause.** Only this cluster's drops were held against a pattern.

**Fix.** A pattern is refused at any snapshot from before a fitting collection came from another cluster. At a second site, seals say when the first last changed its collections.

**Test.** `test_every_earlier_request_gets_the_same_bits_or_a_refusal`, `test_a_restored_cluster_reruns_what_it_may_not_answer_by_a_pattern` and `test_a_second_site_refuses_a_pattern_that_had_a_matter_which_no_backup_has`.

**Cost.** Such a search must name its collections. Reruns do.
