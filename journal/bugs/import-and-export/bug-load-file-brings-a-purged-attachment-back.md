# A load file brought a purged attachment back

**Found by** a model that tested the clients.

**How it showed.** A vendor's row of a purged message was kept out, but its attachment's went in. After an unrelated purge, an export that was sorted by date had a third of its attachments doubted.

**Cause.** The node found an attachment's message only by the ids of imported mail, and only if that had arrived.

**Fix.** A record is also held by the messages before it in its family, and by the document after which that is named. The purged members of another volume's family count as those of a mailbox do. After a purge, `import` sends scattered families last and in order, and sets the rest of a family aside once its message is kept out. Python's `upload` puts attachments off until their messages have come, and sends doubted ones again at its end.

Doubting every row whose parent is missing would have stopped productions that withhold parents. So a row in a later import than its message is a known issue.

**Tests.** `tests/test_import_purged_families.py`

**Cost.** After a purge, the input is read once more for every 256 MiB of scattered families, and an interrupted import resumes before the first of them. `upload` holds what it puts off in memory. A load file has no digests, so one purged attachment keeps its siblings in another volume out too.
