# Uploads starved each other on a slow link

**How it showed.** A backup over a shared link of 9 KB/s never ended.

**Found by** a model that read the documents.

**Cause.** Each upload's time limit assumed that it had the link to itself.

**Fix.** Once one has run out of time, they go one at a time.

**Test.** `uploads_that_are_too_slow_side_by_side_go_one_at_a_time`.
