# Importing a volume again undid a clawback and a redaction

**Found by** a model that tested the clients.

**How it showed.** `import --replace` wrote a purged text over its slip sheet, and an original over its redaction, with exit status 0. An earlier export of mail did the same to a redaction.

**Cause.** Both guards were only for mail.

**Fix.** The shard tells a load that replaces whether the id was ever purged, in which scopes, and the digests of what its earlier versions said. A purged id takes no other content without `--bring-back purged`, unless another scope took it over. A text or subject that the document had before makes the record `different`. The digests also cover a text's letters alone, since a newer release may read the same file a little otherwise.

Mail's rule, that any text but the first stays, would have dropped the second overlay of a document, which may be its redaction. Keeping the text with exit status 0 would have dropped a slip sheet that is loaded for the second time. So the import fails, and asks.

**Tests.** `tests/test_import_undoes_no_clawback.py`

**Cost.** Taking a wrong overlay of texts back needs `--override text`, and so does any new text from a key from which the document was once hidden. A load that replaces reads the earlier versions of its ids. While a node of 0.9.0 has the shard, only purges are guarded.
