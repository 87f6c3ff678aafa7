# A lone search by meaning tripped its endpoint's limit on calls

**Found by** a model that tested the clients.

**How it showed.** Behind a limit of ten calls a second without a burst, a third of the lone searches were `model_unavailable`. 0.9.0 had none.

**Cause.** The check for a changed model sent its sentence at the same moment as the search's, and either could be the one that was refused.

**Fix.** The search's own call goes first, by up to 10 ms. The check then always loses under such a limit, so once no earlier answer can stand in, it is sent again after a pause.

**Test.** `test_a_lone_search_passes_a_limit_that_takes_no_two_calls_together` covers the pause. The order of the two calls rests on a clock, so only the finder's script checked it.

**Cost.** Up to 10 ms for each search by meaning. Under such a limit, a changed model can go unnoticed for a minute, and one search a minute waits for the pause.
