# A sentence amid Finnish reached no vector

**How it showed.** With all-MiniLM-L6-v2, two texts that differed in one sentence got the same vectors, at 1 of 20 places.

**Found by** a model that tested the clients.

**Cause.** The estimate of tokens was fitted on English. We cut the translated messages of Debian's programs, in 16 languages with Latin letters, into pieces of 254 estimated tokens. The model's own tokenizer counted up to 393, and the overlap makes up for 307. Finnish, Estonian, Turkish, Indonesian, Dutch, German, Polish, Basque, Swedish and Italian were over that.

**Fix.** A small letter after a word's fifth counts half a token, in place of a sixth. The highest count is now 290. A third for every letter gave 275, but cost English 27%. A model with a smaller vocabulary can still need more, and no endpoint says so.

**Test.** `the_overlap_makes_up_for_the_estimate_in_languages_with_long_words`.

**Cost.** English passages are 16% shorter in those texts, so there are a fifth more vectors.
