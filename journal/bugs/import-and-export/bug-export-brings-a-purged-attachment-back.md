# A purged attachment came back through the import of an export

**Found by** a model that attacked the newest cures.

**How it showed.** Another form of its message was exported and imported. The attachment came in without a word if that form was a forward, or if a batch ended after the message.

**Cause.** Only raw mail says which attached message a record lies in, and the family's message was looked for only in the same load.

**Fix.** In a load without `mail`, any earlier message of its family may hold an attachment (`node/src/load/holders.rs`). The members that the load lacks are read from the collection. If one is in neither, or the message has no attributes to know it by, and the scope has had a purge of mail, the attachment is a doubt. `import` keeps an exported family in one batch if it fits, and both it and `upload` send the batches of one family in turn. An attribute that names the holder was dismissed: stored mail and old exports lack it.

A message that is saved in a text attachment stays open, since only the reader of mail can tell what it is.

**Tests.** `test_an_imported_export_brings_nothing_purged_back_wherever_its_batches_end`, and the two after it.

**Cost.** A forward's own attachment that follows an attached message with a purge is set aside too. After a purge of mail, an export that lacks members needs `--bring-back-untraceable` for the later ones, and a load looks up at most 10,000 ids more. `upload` of exported mail has fewer batches in flight.
