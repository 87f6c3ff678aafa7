# A search ran with two thirds of its sentence

**How it showed.** After two failures of the model, it answered 200 with other hits.

**Found by** a model that tested the clients.

**Cause.** A refused text was cut shorter. A load embeds the rest too, but a search didn't.

**Fix.** A query is never cut for a refusal.

**Test.** `test_a_refused_call_is_split_and_then_a_refused_text`.

**Cost.** A sentence that the model refuses for its length now gets that error.
