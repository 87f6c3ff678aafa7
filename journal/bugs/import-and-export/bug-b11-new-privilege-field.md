# B11: The console never checked a field of privilege that was added later

**How it showed.** A colleague added `privileged` and marked a document. A tab that was already open exported it without a warning.

**Cause.** The page read the schema once.

**Fix.** The check reads the schema each time, and so does the command's check at the end of an export.

**Test.** `test_an_export_warns_of_a_field_that_was_added_after_the_page_was_opened`. **Cost.** One more request for each check.
