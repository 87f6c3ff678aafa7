# A follower was dropped and made again when its first site opened it

**How it showed.** Meanwhile it answered `not_found` or `conflict`, and had no holds.

**Found by** a model that checked the promises.

**Cause.** A purge may have rewritten the archive, which then no longer ends a batch at the chain with which the follower was closed.

**Fix.** A closed follower has no documents, so it takes the newer backup's description at once and is then opened. It answers `closed` until it is whole.

**Test.** `test_a_follower_that_is_opened_again_keeps_its_name_and_its_holds_meanwhile`.
