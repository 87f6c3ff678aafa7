# A key's filter hid the relative that should have stopped an export

**How it showed.** The manual's reviewer key exported the attachments of every privileged message.

**Found by** the developers, as a known issue.

**Cause.** The check could look only at what the key sees, or its refusal would tell what is hidden.

**Fix.** Such a key is stopped at every document that has a family, whatever is hidden, until it gives `--ignore-hidden-relatives`. A filter on the scope alone hides no relative, and needs no flag. See [the one judge](../../one-judge.md).

**Test.** `tests/test_objections.py`.
