# Idempotency keys that had filled a voter never expired

**How it showed.** A voter's keys got every write refused with `memory_full`. That was still so long after the day for which keys are kept.

**Found by** a model that read the code. It was then staged on three voters in simulated time.

**Cause.** A key is kept until its commit has expired too, since a late copy would otherwise take effect again. That takes 50,000 entries of the log, which gained one in ten minutes while writes were refused.

**Fix.** From cluster version 6, the leader voids those commits with `Expire` once their keys are old, and the next tick forgets the keys. It does so if a voter is full of keys, or they take over 1 MiB.

**Test.** `keys_that_have_stopped_all_writes_expire_although_the_log_stands_still`.

**Cost.** A quiet cluster may now forget a key after 25 hours, as a busy one always did.
