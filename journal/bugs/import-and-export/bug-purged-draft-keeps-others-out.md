# A purged draft kept unrelated mail out

**Found by** a model that attacked the newest cures.

**How it showed.** Any undated message of the same sender and length was set aside as purged mail. Python's `upload` only counted it.

**Cause.** Without a Message-ID and a date, only the sender and the body's length were left to know it by.

**Fix.** The addresses in `To` and the length of the subject stand in for the date. They are read from the text, since `--ignore` can drop an attribute. A hash of the subject would confirm a guess at it. Two drafts that agree in all four are still taken for one, and both `import` and `upload` name the record.

**Tests.** `test_a_purged_draft_keeps_no_other_draft_of_its_sender_and_length_out_unnamed`

**Cost.** The hash that a draft's purge leaves confirms a guess at its recipients. A copy in other bytes whose addresses were rewritten is not recognised.
