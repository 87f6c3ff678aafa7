# After a change of model, a sentence met an old snapshot's vectors

**Found by** a model that tested the cures of loads. The part about documents without a text was a lead of another.

**How it showed.** A search by meaning at a snapshot from before `new_model` gave hits by chance. A document with a vector and no text kept such searches refused, and nothing named it.

**Cause.** The guard looked for older vectors only at the newest snapshot. And `reembed` left a textless document alone, or wrote its old vector into a new version if the record changed an attribute.

**Fix.** The guard looks at the request's snapshot. Clients that page by a vector first search the given snapshot by the sentence. The refusal names five documents to a caller who sees all, and `reembed` leaves out a record that would carry such a vector over.

**Tests.** `test_no_sentence_meets_the_old_models_vectors_in_an_old_snapshot`, `test_a_vector_without_a_text_is_named_and_passes_for_no_new_one`

**Cost.** One more search and call of the model for a ranking at a given snapshot. A vector that the caller gives, also one from `/embed`, is not judged.
