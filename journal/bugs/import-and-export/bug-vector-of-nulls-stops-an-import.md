# One vector of NaN stopped an import for good

**How it showed.** A model in half precision gave one text a vector of `null`. The import retried that batch for two minutes and failed, and named no record.

**Found by** a model that tested the clients.

**Cause.** An answer that couldn't be parsed counted as an endpoint that is down, so the call was never split.

**Fix.** An answer with status 200 that isn't JSON of the right form, or has an empty vector or numbers out of range, counts as a refusal that may be chance. The call is halved until one text is left, which is given up only if the endpoint takes another.

**Test.** `test_a_record_that_gets_no_vector_is_named_or_set_aside`, with five such forms.

**Cost.** An endpoint that answers everything with garbage gets up to seven calls for a request, where it got one.
