# A number key removed a colleague's tag

**How it showed.** Two reviewers saw `privileged` as off, both pressed 1 and read "Saved", and the document had no tag.

**Found by** a model that tested the clients.

**Cause.** The key chose between adding and removing from a fresh fetch.

**Fix.** It goes by what the panel shows, and by the reviewer's own presses that are still being saved.

**Test.** The three tests of number keys in `tests/test_console_acts_on_what_was_shown.py`.
