# A hold on a mistyped scope was confirmed, and protected nothing

**Found by** a model that played a firm's year.

**How it showed.** `hold --scope Acme` succeeded, and the matter `acme` could then be purged.

**Cause.** Nothing compared a hold's scope with the documents.

**Fix.** The node refuses an empty scope that differs from another only in case or outer blanks, and any empty scope of a closed collection, which its hash chains show.
The command line, where scopes are typed, refuses every empty scope without `--allow-absent-values`, as `export` does.

Refusing every empty scope in the node was the first plan. But programs hold a matter before its first load, as our own checks do, and a refused hold is worse there than an idle one.
So a program can still hold a scope with another kind of slip, such as two swapped letters.

**Tests.** `tests/test_mistyped_holds.py`.

**Cost.** A hold on a scope that never had a document takes one search. At first the hold failed with that search, as when a purge cut it off, which an older test showed. Now it is placed unchecked if the search fails.
