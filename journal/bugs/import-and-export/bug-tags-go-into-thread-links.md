# On imported mail the console saved tags among the thread's links

**How it showed.** A reviewer typed `privileged` on imported mail. The page said "Saved", and the export had the message and its attachment. The number keys added other threads' Message-IDs.

**Found by** a model that tested the console as a new user.

**Cause.** The console offered every list for coding, less some that it knew by name. `thread_links` was newer than that list of names, and the vocabulary counts it as metadata, which is never read for marks. The console's tests used the demo and their own schemas, and no imported mail.

**Fix.** One test decides both: nothing that is metadata is offered for coding, or can be added as a field to code with. A mark that is in `thread_links` already now stops an export, unless it has an `@` or a digit as a Message-ID does.

**Test.** `test_a_tag_on_imported_mail_goes_into_a_field_that_stops_an_export` and `test_a_mark_that_an_earlier_console_put_among_the_links_stops_an_export`.

**Cost.** A list or a boolean whose name is made only of metadata's words, such as `duplicate`, can no longer be coded in the console.
