# B: A model's zero vector stops an import (open)

**How it showed.** A model gave one text the zero vector in a collection with `cosine`. The import stopped despite `--rejects`, and named no record. Nothing is lost.

**Found by** a tester of the clients.

**Cause.** Texts are embedded after their batch has been counted and listed in the progress file.

**Fix.** Not fixed. The error now names the document, so you can give it a vector or take it out, and resume. To set it aside, the progress file would have
to list such records, since a resume begins the list of bad records anew and embeds nothing that it skips. That was not built.

**Test.** `test_a_record_to_which_the_model_gives_the_zero_vector_is_set_aside` in `tests/test_import_resumes_safely.py` is expected to fail.
`test_a_record_to_which_the_model_gives_the_zero_vector_is_named` passes.

**Cost.** None.
