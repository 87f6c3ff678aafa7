# B: An unusual envelope after a colon was taken for text

It was found in the fix of [a mailbox that ends in a colon](bug-b-mailbox-ends-in-a-colon.md).

**How it showed.** A mailbox ended in `Signature: ` or within its headers, and the next began with an envelope such as `From counsel@firm.com`, with no date or an unusual one.
Two messages became one, with no warning.

**Cause.** There only an envelope with the usual date raised a doubt.

**Fix.** One with a single word or with any date and time does too, if headers with an author follow. Within a line, words that no mailbox has for an envelope are still text,
such as `From Ken Lay`. So is one without an address that follows an ordinary word and a space, unless the headers are those of delivered mail: forwarded subjects look like that.

**Test.** The cases `other date`, `name alone`, `no date` and `no date in the headers` of `test_a_message_that_may_hold_another_is_set_aside`.

**Cost.** A message without parts is set aside if a line ends in `From` and an address or another such word, right before pasted headers.
