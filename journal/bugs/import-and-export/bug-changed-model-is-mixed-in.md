# Vectors of a changed model were mixed with the old ones

**How it showed.** The endpoint began to serve another model of the same size. Loads and searches by meaning went on, and gave wrong hits.

**Found by** a model that listed the known limits of 0.9.0.

**Cause.** A collection recorded only the model's name and dimensions.

**Fix.** It also records [a sketch of one sentence's vector](../../a-changed-model.md), which each use compares. The command line and Python had a ranking of several collections embedded for the first one only, so they now make one empty search by the sentence first.

**Test.** `tests/test_changed_model.py`.

**Cost.** One more call to the endpoint for each request.
