# B1: a resumed import wiped tags

**How it showed.** After a resume, 3,000 privilege marks were gone.

**Cause.** The writes that had been under way were sent again, under keys that depended on the model's vectors, the
batch size and every earlier record. Any change made a new key, and an upsert replaces tags.

**Fix.** Before a write is sent, the progress file gets its key and each record's id and digest. A resume sends the
unchanged records under that same key. Success or a conflict both mean that they are in, and they are then passed over.
After 24 hours the key may be forgotten, so the documents are looked up instead, and the resume is refused if they leave
a doubt. Python's `upload` doesn't have the fault: it embeds once, retries under one key and never resumes.

**Test.** The tests named `test_a_resume_…` in `tests/test_import_keeps_tags.py`.

**Cost.** One more sync of the progress file for each batch, and the file has about 100 bytes for each record in flight.
An older progress file lists no writes, so a resume from it may still repeat up to four batches. So may one with an API
key that has another filter, since keys of writes are kept apart by filter.
