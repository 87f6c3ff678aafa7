# A document was stored with another document's vector

**How it showed.** The record after one that was left out for its length got that one's last vector for its own first passage.

**Found by** a model that tested the clients.

**Cause.** That of [the long text that aborted nodes](bug-long-text-aborts-nodes.md). If the next text's pieces were long enough, nothing panicked.

**Fix.** The same. Only a record that followed one that was refused with `needs over 4096 passages`, in the same load, can be affected.

**Test.** `test_a_text_that_outgrows_the_passages_amid_a_call_harms_no_other` compares each passage with the model's own vector.

**Cost.** None.
