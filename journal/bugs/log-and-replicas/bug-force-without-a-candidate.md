# A force reported success, and no leader came

**Found by** a model that tested the core.

**How it showed.** The leader was drained, and then all three voters lost their logs. The force succeeded, and every node waited for "a leader of the log", also after a restart.

**Cause.** The former voter's log was the best one, so the recovery went on. But its target is the best log of a voter, and there was none.

**Cure.** A recovery doesn't end until a voter with a log has answered. If all have answered without one, `status` says so, and a force is refused. Handing them the former voter's log was not tried.

**Tests.** `a_force_waits_for_a_voter_with_a_log_although_a_former_voter_has_one`, `test_a_force_ends_or_is_refused_if_only_a_former_voter_has_a_log`
