# C: a second rotation lets a stolen key sign for more snapshots (open)

**How it shows.** A thief puts a false name and time on a true answer from after the rotation that retired the key. The list of that time refuses
the receipt, but one from after the next rotation passes it. The hits can't be false. In the same way, the keys that came with an archive can sign for all that
a later backup holds, once that has been restored in turn.

**Cause.** The state keeps only the last rotation, and takes it for the end of every retired key.

**What was considered.** The list could end a key where its node registered the next one. But a node that has lost its key makes another without any rotation, and
signs with the first again if its old disk comes back, so honest receipts would be refused. A cure has to record each key's rotation in the state. That needs a new
cluster version, can't help for rotations that have already happened, and was not built.

**Test.** `a_second_rotation_gives_a_retired_key_no_more_snapshots_to_sign_for` is expected to fail.
