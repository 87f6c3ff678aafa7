# B: A message got words of the next sender's name

It was found in the fix of [a last line that begins with `From `](bug-b-last-line-taken-for-an-envelope.md).

**How it showed.** An envelope had a name with the word `From` for its sender, as in `From News From CNET <news@cnet.com>` and a date. The message before it then ended in `From News`.

**Cause.** All that came before the line's last `From ` was taken for the end of an earlier mailbox.

**Fix.** After a space it can be either, so the earlier message is a bad record, as it is before any other envelope that follows a space.

**Test.** `test_a_message_gets_no_words_of_the_next_senders_name`.

**Cost.** That message must be settled by hand, although 0.4.0 read it rightly. None of the tutorial's messages has such an envelope.
