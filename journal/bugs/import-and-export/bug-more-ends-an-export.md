# More ended an export without a word

**How it showed.** A reviewer who read on, or searched again, during an export got no file and no message.

**Found by** a model that tested the clients.

**Cause.** The page ran one action at a time, and each cancelled the one before.

**Fix.** An export runs beside the page's other actions. Its button is disabled meanwhile.

**Test.** `test_an_export_outlasts_another_page_and_another_search`.
