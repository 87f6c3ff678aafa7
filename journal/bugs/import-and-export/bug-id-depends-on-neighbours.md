# A changed mailbox brought back purged mail, and unmarked copies

**How it showed.** After a mailbox had lost an early message, or had merely grown, a repeated import served a purged message again. It also added a copy of a privileged one, which passed `--withhold`.

**Found by** a model that tested import and export.

**Cause.** An id was a hash of the message's number, and of all its bytes up to the next envelope. Those include the empty line that a later message brings, and the headers in which mail programs note flags. A maildir has flags in its file names.

**Fix.** `read/identity.rs` hashes none of that, and counts equal messages of one mailbox. Collections still have the old, *numbered* ids, so `import/recognition.rs` looks for them: at the message's own number, at those of documents with its Message-ID, and then at every number that no document has. It also tries the usual earlier flags, and each other folder by which the file could have been given. A message that is found keeps its id and its `source`. One that is not found [may be refused](bug-purged-mail-with-other-flags.md).

**Test.** `tests/test_import_changed_mailboxes.py`.

**Cost.** Mail from a mailbox or a maildir gets other ids in a new collection than 0.7.0 gave. Each new message costs about 30 to 100 more lookups of ids, and the first five of a run cost thousands.
