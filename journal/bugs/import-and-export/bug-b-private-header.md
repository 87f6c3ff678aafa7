# B: a private header was taken for the start of the body

It was found in the fix for [a missing blank line](bug-b-no-blank-line.md).

**How it showed.** A header such as `$KeepPrivate` was taken for the start of the body.

**Fix.** The name of a private header may have any sign.

**Test.** `test_a_private_header_with_any_sign_in_its_name_hides_no_other`.
