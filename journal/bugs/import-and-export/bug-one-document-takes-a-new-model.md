# Embedding one document again took a changed model for all

**How it showed.** After the endpoint's model had changed, a key for one matter loaded one record with `reembed`. From then on searches by meaning in every matter had wrong hits and status 200. So they had after an interrupted `reembed` of all.

**Found by** a model that tested the clients.

**Cause.** Any `reembed` made the present model the collection's, and nothing recorded that older vectors were left.

**Fix.** Only `new_model` does that, by a key without scopes or a filter. Searches by meaning are refused while an older vector is live. See [a changed model](../../a-changed-model.md#taking-a-new-model).

**Test.** `test_no_search_by_meaning_meets_the_vectors_of_two_models` and `test_a_confined_key_takes_no_new_model`.

**Cost.** While a collection is embedded anew, it has no search by meaning and takes no overlay. Each refusal costs a search.
