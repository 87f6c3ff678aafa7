# A second site's refusal told of a hidden matter

**Found by** a model that read the cures a second time. The [cure for missing matters](bug-pattern-lacks-a-matter.md) had brought it.

**How it showed.** A key for `m-acme` alone was refused `m-*` just if the first site had another such matter that the second lacked.

**Cause.** The seals' pointers lead to all collections, whoever asks.

**Fix.** For a caller with a list of names, only the list counts: the pattern is refused while a fitting name on it has no collection here. To consult the pointers in that case would refuse less, but would tell of hidden matters again.

**Test.** `test_a_confined_keys_pattern_at_a_second_site_depends_only_on_its_own_matters`

**Cost.** At a second site, a key that lists a dropped or future matter must name the others.
