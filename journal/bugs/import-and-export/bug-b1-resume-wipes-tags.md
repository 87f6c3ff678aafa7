# B1: a resumed import wiped tags

**How it showed.** After a resume, 3,000 privilege marks were gone.

**Cause.** The writes that had been under way were sent again, under keys that depended on the model's vectors, the
batch size and every earlier record. Any change made a new key, and an upsert replaces tags.

**Fix.** Before a write is sent, the progress file gets its key and each record's id and digest. A resume sends the
write again under that key if it is unchanged. Otherwise, or on a conflict, it uses the key up by deleting an absent id,
which is refused only if the write came first. What is known to be in stays in the progress file until it is passed.
After 24 hours the key may be forgotten, so the documents are looked up instead, and the resume is refused if they leave
a doubt. Python's `upload` doesn't have the fault: it embeds once, retries under one key and never resumes.

A resume has since [stopped sending any write again](bug-b-resume-replays-a-write.md).

A new import of records that are in still replaces them, as an upsert must, and now says so.

**Test.** `test_a_resume_with_any_batch_size_keeps_tags` and the others named `test_a_resume_…` in `tests/test_import_keeps_tags.py`, and
`test_pythons_upload_writes_a_batch_once_though_its_answer_is_lost`.

**Cost.** One more sync of the progress file for each batch, and the file has about 100 bytes for each record in flight.
A resume may add up to four writes that change nothing. One from an older file looks up 16 MiB of records.
