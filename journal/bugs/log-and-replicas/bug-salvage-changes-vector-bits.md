# Importing a salvage changed the last bits of vectors

**How it showed.** Under `cosine`, about one random vector in a hundred came back changed with 3 to 8 dimensions, one in 50,000 with 32, and none of a million with 64.

**Found by** a model that read the documents.

**Cause.** The node scaled the stored vectors a second time.

**Fix.** For such a vector the salvage searches a multiple that scales to exactly it, and adds that to the line as `unscaled`. An import under `cosine` sends it in the vector's place. The salvage can't simply write it as the vector, since it doesn't know the metric. In trials with over 27,000 changed vectors, the search never failed, and the command says so if it does.

Having the node leave unit vectors alone would be simpler, and would also cure an export that is imported again, which stays a known issue. But it would change the published formula, and so the stored bits of many ordinary embeddings.

**Test.** `test_salvaged_vectors_come_back_bit_for_bit`

**Cost.** A program that sends these lines to the API itself must take `unscaled` out.
