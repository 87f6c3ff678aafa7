# A denial anywhere in a value cleared a mark of privilege

**Found by** a model that tested exports and packages.

**How it showed.** Documents with `Privilege` = `Yes - cover note is not privileged` or `Legal advice (not work product)` were exported and disclosed.

**Cause.** In an attribute about privilege, a value was clear if each of its mentions of privilege was denied, whatever else it said.

**Fix.** It is clear only if it consists of denials. Any other such keyword is for the user to judge: as a mark, `Reviewed - Not Privileged` would go with “Withhold them”. Any other such text is a mark, since texts are judged only by their presence.
The refusal proposes to waive the very value, because the attribute's bare name would waive its real marks too.

**Test.** `test_a_denial_within_a_longer_value_does_not_clear_it` and `test_waiving_a_longer_denial_waives_no_mark_beside_it`.

**Cost.** A harmless keyword of that form needs `--not-privileged NAME=VALUE`.
