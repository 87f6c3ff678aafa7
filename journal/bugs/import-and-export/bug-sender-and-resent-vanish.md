# Senders and redirections were in no document

**How it showed.** No search found the addresses of `Sender`, `Reply-To` and `Resent-To`, or the name of an inline text file. `"john smith"@x.example` became `@x.example`.

**Found by** a model that tested import and export.

**Cause.** A message's text began with only four headers of people, and with the names of attachments alone. The library takes a quoted local part for a name.

**Fix.** The text has every standard header of people, unless it repeats an earlier one, and the name of every part. A quoted address is kept whole.

**Test.** `test_everyone_whom_the_headers_name_is_found`.

**Cost.** Such mail differs from the documents that 0.7.0 made of it. A repeated import says so until it is run with `--replace`, which keeps tags.
