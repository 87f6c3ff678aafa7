# An unrelated purge stopped a package

**How it showed.** After any purge in the matter, `disclose` refused a fused search with an untrue reason. It also refused an export with `--withhold-families`, and advised flags that would have handed over the relatives.

**Found by** a model that tested the archives.

**Cause.** Both ran new searches of the receipt's snapshot, which a purge closes.

**Fix.** The ranks and the families are computed from the scope's history. If a purged document had kept its family out, the receipt doesn't rerun, and no package is made.

**Test.** `test_an_unrelated_purge_does_not_stop_the_package_of_a_fused_search`, `test_whole_families_are_still_withheld_after_a_purge`.

**Cost.** One more reading of the scope's history for each `related`, and a recomputed search for rank fusion.
