# Importing a salvage changed the last bits of vectors

**How it showed.** Under `cosine`, about one random vector in a hundred came back changed with 3 to 8 dimensions, one in 50,000 with 32, and none of a million with 64.

**Found by** a model that read the documents.

**Cause.** The node scaled the stored vectors a second time.

**Fix.** If a record in the API's form has a rounded unit vector, the import sends a multiple that the node scales to exactly it. That cures an export too.
It tries up to 65,536 multiples, and nearly always the vector itself will do.

Having the node leave unit vectors alone would be simpler. But it would change the published formula, and so the stored bits of many ordinary embeddings.

**Test.** `test_salvaged_vectors_come_back_bit_for_bit`, `test_exported_vectors_come_back_bit_for_bit_under_cosine` and `a_stored_vector_is_stored_again_with_the_same_bits`.
