# A path with an @ was cut as an address

**How it showed.** `Ann@acme.example/Inbox/Legal - Privileged` became `ann@acme.example/inbox/legal`, and then no longer stopped an export.

**Found by** a model that tested import and export.

**Cause.** Whatever had a full stop after an `@` passed for an address, and the rest of its cell for a name.

**Fix.** A column of files or folders holds no addresses. Unless a column is named just like a header, only an entry in the form of a person is reduced.

**Test.** `test_a_path_with_an_at_sign_is_no_address`.
