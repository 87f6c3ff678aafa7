# A valid text was refused although its encoding was named

**How it showed.** With `--encoding windows-1252`, a load file's text `„Gruß“ Hans` was a bad record.

**Found by** a model that tested the fix of [a load file's encoding](bug-load-files-encoding-garbles-its-texts.md).

**Cause.** That fix counted the sequences that pass for UTF-8, to tell a damaged text. The bytes of `ß“` are one.

**Tried.** The count was removed. A long text in UTF-8 with one stray byte was then garbled silently, which is worse.

**Fix.** Such pairs end in a closing quote, whose opening one is malformed. So a tie is now read in the named encoding, and only a text that is mostly UTF-8 is refused, with the flag that decides.

**Test.** `test_a_text_is_read_in_the_named_encoding_although_some_of_it_passes_for_utf8`.

**Cost.** UTF-8 with as many stray bytes as letters beyond ASCII is read in the named encoding too, as in 0.7.0. `--text-encoding utf-8` refuses it.
