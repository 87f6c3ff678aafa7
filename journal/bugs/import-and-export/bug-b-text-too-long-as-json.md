# B: A text full of control characters stopped an import

**How it showed.** A text of 11 MiB stopped an import with "body: larger than 64 MiB", despite `--rejects`.

**Found by** a tester of the clients.

**Cause.** In JSON a control character takes six bytes, and a record's size was judged without that.

**Fix.** A record of over 63 MiB as JSON is a bad record. One of over 4 MiB gets a batch of its own.

**Test.** `test_a_text_that_is_too_long_as_json_is_set_aside` in `tests/test_import_resumes_safely.py`.

**Cost.** A record of over 8 MiB is turned into JSON once more.
