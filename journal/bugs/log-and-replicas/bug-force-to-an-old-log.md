# A force back to a log from before version 6 suspended nothing

**Found by** a model that read the guides for admitted limits.

**How it showed.** Revoked keys worked again, and snapshot numbers were given out twice.

**Cause.** Such a log doesn't record its forces. An earlier one must not stop an upgrade, so none counted.

**Fix.** A leader whose own log has no command of its lineage knows that the force is new. It begins that lineage as under later versions, which leaves both confirmations open.

**Tests.** `a_force_back_to_a_log_from_before_version_6_awaits_confirmation`, `only_a_force_after_the_upgrade_to_version_6_awaits_confirmation`. Both are simulated.

**Cost.** The old program can't read the log after such a force.
