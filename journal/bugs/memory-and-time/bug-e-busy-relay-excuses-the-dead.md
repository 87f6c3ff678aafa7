# E: a search waited for a dead node behind a busy relay

It was found in the fix of [E18](bug-e18-large-frame-never-arrives.md).

**How it showed.** A search waited for a dead node until its deadline.

**Cause.** A busy link to a relay excused every node behind it.

**Fix.** Only a direct link counts now.

**Test.** `a_busy_link_to_a_relay_is_no_sign_of_life_from_behind_it`.
