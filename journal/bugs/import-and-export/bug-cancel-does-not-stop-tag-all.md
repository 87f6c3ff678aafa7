# Tag all sent its patch after Cancel

**How it showed.** On a slow node, Cancel closed the dialog before any patch had left. The patch followed, and removed the marks of privilege.

**Found by** a model that tested the clients.

**Cause.** Cancel only closed the dialog, while the searches before the patch went on.

**Fix.** A dialog's action calls `commit` just before it sends its change. That throws after Cancel. Otherwise it disables Cancel, and the dialog stays until the outcome is known.

**Test.** `test_cancel_stops_a_tag_all_that_has_not_sent_its_patch`, and `test_a_tag_all_that_has_sent_its_patch_stays_open_for_the_outcome`.
