# An upload left the text of a repeated id half embedded

**How it showed.** An iterator gave an id twice, and the model went down. The upload was run again and said `unchanged`, but only the text's beginning had a vector. If the model refused that text, the upload stopped and named no record.

**Found by** a model that tested the clients.

**Cause.** The later record was written with `/embed`'s one vector, and a load then replaced that with passages.

**Fix.** It is written with no vector, and the load embeds it. An upload also sends that load for a repeated id that it finds unchanged.

**Test.** `test_an_upload_that_is_run_again_embeds_the_later_record_of_a_repeated_id`, and `test_a_refused_text_of_a_repeated_id_is_named_and_stops_nothing`.

**Cost.** Between the two requests the document has no vector.
