# A package had the documents that an export had kept back

**How it showed.** After `export --where 'custodian!=counsel' --families family`, the package had the whole text of counsel's documents.

**Found by** a model that tested the archives.

**Cause.** `disclose` looked for a `not` only through `and`, and `--families` puts the conditions inside `related`.

**Fix.** It follows `and`, `or`, `related` and the operators of a Boolean search, also `NOT W/n`, which a model that tested the fix found missing. What one alternative excludes and another finds is disclosed.

**Test.** `test_a_package_withholds_what_any_negation_kept_back`.

**Cost.** The package of a search with `NOT` has documents withheld, unless `--include-excluded` is given.
