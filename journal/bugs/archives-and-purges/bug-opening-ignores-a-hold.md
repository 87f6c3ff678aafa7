# An opening ignored a hold that its archive had

**Found by** a model that tested the archives.

**How it showed.** A new cluster restored a closed matter, and the old one then archived a hold. The new one opened the matter without it, and a purge succeeded.

**Cause.** An opening didn't read the ending.

**Cure.** It takes the holds of another site's ending, as a restore does.

**Tests.** `test_an_opening_takes_the_holds_that_the_archive_has`

**Cost.** A few requests, if the ending has holds.
