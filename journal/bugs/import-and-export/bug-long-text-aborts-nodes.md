# One long text aborted node after node

**How it showed.** A text of 2.4 MB, of which the model refused some passages as too long, made a node panic. The client went on to the next node, which panicked too.

**Found by** a model that tested the clients.

**Cause.** The text passed 4,096 passages in the middle of a call, and was given up. That call's other answers were then handed to whichever text was first in the queue, or to none.

**Fix.** A text takes all the answers to its waiting pieces, whether or not it still wants them (`Coverage::accept`).

**Test.** `test_a_text_that_outgrows_the_passages_amid_a_call_harms_no_other`.

**Cost.** None.
