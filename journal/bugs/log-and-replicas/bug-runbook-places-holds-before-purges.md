# The runbook's order after a force kept a lost purge from being repeated

**How it showed.** The lost stretch had a purge, and then a hold. The runbook had all holds placed first, so the purge was refused, and searches stayed `snapshot_purged`.

**Found by** a model that tested the operator's tools.

**Cause.** The steps ignored the order in which the commands had first come. The program was right to refuse.

**Fix.** The runbook now has them repeated in that order. Only the root key works until the last step, so nobody else can purge in between.

**Test.** `test_a_lost_purge_and_a_later_hold_are_repeated_in_their_order` follows the new steps. No code has changed, so it also passes with the earlier program.
