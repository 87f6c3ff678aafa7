# `--conversation` missed replies

**How it showed.** It left out a reply with an encoded or folded id, one with a Chinese mark, and one without headers whose first message was absent.

**Found by** a model that tested the clients.

**Cause.** Ids were not decoded, the library's marks were few, and a subject linked only messages that named no other.

**Fix.** Ids are decoded and unfolded, more marks come off, and a reply without headers is linked to all mail of its subject.

**Test.** `test_a_conversation_has_a_reply_of_any_form_and_no_stranger`, `marks_of_any_language_and_form_come_off`.

**Cost.** One search for each subject of the conversation. A common subject can add more unrelated mail.
