# A promotion passed over a drill's copy, and then let it into the archive

**How it showed.** `promote --all` succeeded without naming matters that were still a drill's copies. The next backup then wrote the drill's purge into the real archive.

**Found by** a model that tested the operator's tools.

**Cause.** The promotion looked only at followers and at names that the cluster lacked. Owning the archive then lifted every bar.

**Fix.** It promotes the rest, and fails for each copy that is a drill's or outdated. Only a record's own owner may replace it with such a copy. The model then found that the first version of this missed an outdated copy whenever the other site owned the record.

**Test.** `test_a_promotion_names_a_copy_that_is_no_follower`, and the promise `PassedOver` and the fact `OwnOwner` of the model.

**Cost.** One request for each such name.
