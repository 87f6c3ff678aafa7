# A second site's pattern left out a matter that had not arrived

**Found by** the model that gave patterns one meaning.

**How it showed.** The second site answered `m-*` with fewer hits than the first had at that snapshot.

**Cause.** It knew nothing of a collection before that collection's first backup.

**Fix.** Each seal points to the collections before and after its own by name, with the length of the common beginning and the position that created them. A pattern's collections are consecutive, so a missing one leaves a pointer
that leads nowhere, and the search is refused. A list of all names in each seal would be quadratic, and would tell them to whoever gets one backup. A listing of the archive's folders would come too late, since renewals are written first.

**Tests.** `test_a_second_site_answers_no_pattern_without_a_matter_that_has_yet_to_arrive`, `test_a_matter_that_is_made_later_stops_only_its_own_patterns_until_it_arrives`

**Cost.** A site that follows only some of a pattern's collections must name them. Backups by a key for only some collections have no pointers. A missing matter that is closed goes unnoticed, and has no hits at the first site either.
