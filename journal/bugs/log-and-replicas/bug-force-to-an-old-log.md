# A force back to a log from before version 6 suspended nothing

**Found by** a model that read the guides for admitted limits.

**How it showed.** Revoked keys worked again, and snapshot numbers were given out twice.

**Cause.** Such a log doesn't record its forces. An earlier one must not stop an upgrade, so none counted.

**Fix.** A leader whose own log has no command of its lineage knows that the force is new. It begins that lineage as under later versions, which leaves both confirmations open.
That left a moment between the force and the leader's first command. So below version 6 any force that has no record now counts as unconfirmed.

**Tests.** `a_force_back_to_a_log_from_before_version_6_awaits_confirmation_before_any_command`, `a_force_back_to_a_log_from_before_version_6_awaits_confirmation`, `only_a_force_after_the_upgrade_to_version_6_awaits_confirmation`. All are simulated.

**Cost.** The old program can't read the log after such a force. A cluster from before 0.8.0 that was ever forced takes only the root and monitor keys until its upgrade has raised its version.
