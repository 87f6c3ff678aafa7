# A deleted document brought the old model's vector back

**Found by** a model that tested the cures of loads and exports.

**How it showed.** A document that was deleted before `new_model`, and brought back after the others were embedded anew, scored 0.13 against its own text.

**Cause.** A load kept the deleted version's vector, and the guard against old vectors sees only live documents.

**Fix.** In a collection that has ever changed its model, a deleted document comes back without its stored vector and passages, and is embedded like a new one.

**Tests.** `tests/test_old_vectors_stay_out.py`

**Cost.** A load doesn't learn when a version was written, so a vector of the present model is dropped too. With `embed` off, the document then has only what its record gives.
