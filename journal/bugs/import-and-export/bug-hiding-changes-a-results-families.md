# The console exported a withheld family, and Tag all skipped relatives

**How it showed.** A reviewer withheld a family, and a colleague's mark then hid its message from her. Her export had the attachments in the place of two other documents. Likewise **Tag all** missed the attachments of a hit that had been hidden since.

**Found by** a model that tested the clients.

**Cause.** Both read the result again with `skip_hidden`, and a hidden document no longer counts for `related`. The export compared only the number of hits that it had asked for.

**Fix.** `reread.js` fails unless it finds the same documents. Each page must have the first count, and so must the search without its withheld families. **Tag all** patches by id if the table has every row. Otherwise it patches without `skip_hidden`, and if the node refuses that, by the ids of such a reading.

**Test.** `test_a_result_is_refused_once_hiding_has_changed_its_families`, `test_tag_all_reaches_every_relative_although_a_document_is_hidden`.

**Cost.** One more count for a search that withholds families.
