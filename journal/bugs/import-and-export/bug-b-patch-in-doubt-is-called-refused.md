# B: `tideline patch` reported a refusal for a patch that had taken effect

**How it showed.** The patch's answer was lost, and the later tries were refused. The command printed only the last refusal.

**Found by** a tester of the clients.

**Cause.** The client kept only the last failure.

**Fix.** If any try may have taken effect, the command says so, as the Python client does. So do `collection create`, `add-attributes` and `raise-replicas`. An import keeps such writes in its progress file already.

**Test.** `test_a_patch_whose_answer_was_lost_is_not_reported_as_refused`.

**Cost.** None.
