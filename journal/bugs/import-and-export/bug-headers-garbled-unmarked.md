# Subjects and file names were garbled without a mark

**How it showed.** Raw GB2312 in a subject, a word in `unicode-1-1-utf-7`, and a name in pieces were garbled, and `text_missing` was false. So was an unlabelled body in Mac Roman.

**Found by** a model that tested import and export.

**Cause.** The doubt about raw headers was dropped. The library decoded encoded words by rules of its own, and each piece of a parameter alone. A guess of Windows-1252 never counted as a doubt.

**Fix.** Encoded words and joined parameters go through `charset.rs`, as bodies do, and its doubt marks the message. Raw headers take the charset of the first part that names one, and are marked. Windows-1252 goes unmarked only if the bytes are plainly Western.

**Test.** `test_a_raw_subject_is_read_in_the_charset_of_its_body_and_is_marked`, `test_an_encoded_word_is_read_as_a_body_is` and `test_a_files_name_may_be_cut_into_pieces_anywhere`.

**Cost.** More mail is marked.
