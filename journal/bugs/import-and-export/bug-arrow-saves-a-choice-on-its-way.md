# An arrow key saved "yes" on the way to "no"

**How it showed.** One Down arrow on the Privileged list saved yes, and took the focus away.

**Found by** a model that tested the console as a new user.

**Cause.** A closed list reports a change at each arrow, and the console saved every change.

**Fix.** What the keys choose is saved like a typed tag: at Enter, or when the user leaves the list. Escape drops it.

**Test.** `test_arrows_save_no_choice_on_their_way`.
