# A: A witness of a single lost command never objected

**How it showed.** The voters went back by one command, and were forced to go on without the only node that had seen it. That node came back, applied
the new history on top of the lost command, and objected to nothing. It stopped only if a later command didn't fit its state. Release 0.3.0 has this bug.

**Cause.** A reign counted from its first command. The entries of elections come before that, and took the lost command's position, where both histories then seemed to be in
the old reign. An update that was asked for from an earlier position hid the gap in the same way.

**Fix.** The state records the last command before each reign, and the reign counts from just after it. A node also objects to an update that goes past its
position without a command there. A node stands only at positions of commands, so neither happens unless one was lost.

**Tests.** `a_witness_of_a_single_lost_command_objects`, `a_late_update_that_has_no_command_at_this_position_is_objected_to`, and for the other side
`a_node_that_has_seen_the_last_command_of_a_reign_does_not_object`. The unit test of `contradicts` had asserted the gap, and now has a command at that position.

**Cost.** The state has a new field of up to 1,024 pairs of numbers. No rule reads it, so it needs no version. Release 0.3.0 drops it, and the gap stays for the reigns that it dropped.
