# A purge made a package hand over what it had kept back

**How it showed.** Once a privileged message was purged, `disclose --accept` gave away its attachments, and its vector or its text after a search for others like it.

**Found by** models that tested the fixes of `disclose`.

**Cause.** Families, vectors and texts were learnt only from versions that still had their content. The first fix guessed that a search with words has a vector of its own, and didn't look at the words.

**Fix.** The family that is named after a purged id is withheld, and a purged document of unknown family needs `--accept-contents`.
So do a vector and words that no remaining document has, unless the receipt shows that they are not a purged one's (`verify/src/package/purged.rs`):

- Its statistics, less those of the remaining documents, say which of its words the purged ones had, and how long they were.
- Rank fusion without a filter or `collapse` would not rerun if the document nearest to its vector were gone. Under `cosine` and without passages, a document is nearest to its own vector.

**Test.** `test_the_attachments_of_a_purged_message_are_withheld`, `test_accept_alone_hands_over_no_vector_of_a_purged_document`, `test_a_package_has_no_text_of_a_purged_document_unasked`,
`test_a_package_has_no_three_words_that_were_a_deleted_and_purged_document` and `test_words_that_were_no_purged_documents_text_do_not_stop_a_package`.

**Cost.** One more reading of the history of a scope with families, and one after a purge. After an unrelated purge, a search by words and meaning that has a filter needs `--accept-contents`.
A receipt shows nothing of a version that its snapshot lacks, so after one purge a matter's later searches by meaning, for four words or more, or for words that no one shown document has, need it for good.
Leaving those out was tried first, and leaked a search that was repeated after the purge. Letting any three words pass came next, and leaked a text as short as that.

A model that tested that rule found that it overrode the statistics, and let a withheld document's word or a text without words pass (`test_a_short_purged_text_is_kept_back_although_other_documents_have_its_words`).

**What is left.** A purged text of up to three words that the snapshot lacks passes if a shown document has all of them, so the package adds only their order, case and punctuation
(`test_a_package_has_no_purged_text_that_reads_as_keywords_of_a_shown_document`). Refusing those too was written and run. It refused the plain search for two words in
`test_the_chains_survive_a_purge_a_split_a_rotation_and_a_restore`, as it would any after one purge. To tell the two apart, a purge would have to keep a digest of the bare text, from which three words are easily guessed.
